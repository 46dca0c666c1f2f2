#include "client/read_batcher.h"

#include "client/replica_tracker.h"

namespace lemark {
namespace {

// How long reads wait behind a slow call.
constexpr Duration max_read_delay = std::chrono::milliseconds(10);

}  // namespace

void ReadBatcher::add_read(ReadQuery query, TimePoint deadline, Handler handler) {
  queries_.push_back(std::move(query));
  handlers_.push_back(std::move(handler));
  deadline_ = std::min(deadline_, deadline);
  if (active_call_count_ == 0 || queries_.size() == max_read_query_count) return send_reads();
  if (queries_.size() > 1) return;
  connections_.get_executor().schedule_task(Clock::now() + max_read_delay,
                                            [this, call_count = sent_call_count_] {
                                              if (call_count == sent_call_count_) send_reads();
                                            });
}

void ReadBatcher::send_reads() {
  ++sent_call_count_;
  ++active_call_count_;
  const ReplicaId replica = replica_ != no_replica ? replica_
                                                   : connections_.get_context().get_tracker().select_replica(
                                                         no_replica, Clock::now());
  auto handle_result = [this, replica,
                        handlers = std::exchange(handlers_, {})](Result<std::vector<ReadAnswer>> result) {
    if (const auto* answers = std::get_if<0>(&result);
        answers != nullptr && answers->size() != handlers.size()) {
      result = create_bad_answer_error(
          replica, Error(ErrorCode::invalid_argument,
                         fmt::format("{} answers to {} queries", answers->size(), handlers.size())));
    }
    if (--active_call_count_ == 0 && !queries_.empty()) send_reads();
    for (size_t index = 0; index < handlers.size(); ++index) {
      ReadAnswer answer =
          result.index() == 0 ? std::move(std::get<0>(result)[index]) : std::get<Error>(result);
      if (const auto* error = std::get_if<Error>(&answer); error != nullptr && result.index() == 0) {
        answer = attribute_error(replica, *error);
      }
      handlers[index](replica, std::move(answer));
    }
  };
  connections_.start_call<std::vector<ReadAnswer>>(
      replica, &Connections::Stub::AsyncRead, to_proto(std::exchange(queries_, {})),
      std::exchange(deadline_, TimePoint::max()), std::move(handle_result));
}

}  // namespace lemark
