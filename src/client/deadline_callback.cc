#include "client/deadline_callback.h"

#include "client/transfer_queue.h"

namespace lemark {
namespace {

struct CallState {
  Callback<TransferAnswer> callback;
  std::atomic<bool> is_answered = false;
  std::optional<Executor::Timer> timer;  // Only the executor's thread uses it.

  void deliver_result(Result<TransferAnswer> result) {
    if (!is_answered.exchange(true)) std::exchange(callback, nullptr)(std::move(result));
  }
};

}  // namespace

Callback<TransferAnswer> create_deadline_callback(Connections& connections, TimePoint deadline,
                                                  Callback<TransferAnswer> callback) {
  const TimePoint expiry_time = deadline + max_deadline_extension;
  if (expiry_time >= connections.compute_deadline()) return callback;
  const auto state = std::make_shared<CallState>();
  state->callback = std::move(callback);
  Executor& executor = connections.get_executor();
  executor.post_task([&connections, state, expiry_time] {
    if (connections.is_closed()) return;
    state->timer = connections.get_executor().schedule_task(expiry_time, [&connections, state] {
      state->timer.reset();
      if (connections.is_closed()) return;
      state->deliver_result(create_timeout_error(connections.get_options().timeout,
                                                 "the transfer's next request has no answer"));
    });
  });
  return [&executor, state](Result<TransferAnswer> result) {
    executor.post_task([&executor, state] {
      if (const auto timer = std::exchange(state->timer, std::nullopt)) executor.cancel_task(*timer);
    });
    state->deliver_result(std::move(result));
  };
}

}  // namespace lemark
