#include "server/denial_check.h"

namespace lemark {
namespace {

constexpr auto min_barrier_interval = std::chrono::milliseconds(10);
constexpr size_t max_waiting_denial_count = 16'384;

std::optional<Error> find_error(const std::function<void()>& check) {
  try {
    check();
  } catch (const Error& error) {
    return error;
  }
  return std::nullopt;
}

Error create_unconfirmed_error(const Error& denial, std::string_view reason) {
  return {ErrorCode::unavailable,
          fmt::format("the replica may be behind ({}); by its own state, {}", reason, denial.what())};
}

}  // namespace

void DenialCheck::confirm_denial(const Error& denial, std::function<void()> check_caller,
                                 std::function<void(const Error&)> send_error) {
  if (waiting_denials_.size() >= max_waiting_denial_count) {
    return loop_.get_event_loop().defer_task([denial, send_error = std::move(send_error)] {
      send_error(create_unconfirmed_error(denial, "too many denials await a majority"));
    });
  }
  waiting_denials_.push_back({denial, std::move(check_caller), std::move(send_error)});
  if (waiting_denials_.size() == 1 && started_denials_.empty()) schedule_barrier();
}

void DenialCheck::schedule_barrier() {
  loop_.get_event_loop().schedule_task(std::max(next_start_time_, http2::Clock::now()),
                                       [this] { start_barrier(); });
}

void DenialCheck::start_barrier() {
  next_start_time_ = http2::Clock::now() + min_barrier_interval;
  started_denials_ = std::exchange(waiting_denials_, {});
  loop_.post_request([this](Replica& replica) {
    replica.wait_for_barrier(0, [this](const std::optional<Error>& error) {
      loop_.get_context().host.refresh_callers();
      loop_.get_event_loop().post_task([this, error] { finish_barrier(error); });
    });
  });
}

void DenialCheck::finish_barrier(const std::optional<Error>& barrier_error) {
  const std::vector<Denial> denials = std::exchange(started_denials_, {});
  if (!waiting_denials_.empty()) schedule_barrier();
  for (const Denial& denial : denials) {
    const std::optional<Error> error = barrier_error ? std::nullopt : find_error(denial.check_caller);
    denial.send_error(error ? *error
                            : create_unconfirmed_error(
                                  denial.error, barrier_error
                                                    ? barrier_error->what()
                                                    : "the committed configuration permits the caller"));
  }
}

void post_checked_request(ReplicaHost& host, LogIndex min_commit_index,
                          std::function<void(const Configuration&)> check_configuration,
                          ReplicaHost::Request request, std::function<void(const Error&)> fail_request) {
  auto find_refusal = [&host, check_configuration = std::move(check_configuration)] {
    return find_error([&] { check_configuration(host.get_replica().get_configurations()->get_latest()); });
  };
  host.post_request([&host, min_commit_index, find_refusal = std::move(find_refusal),
                     request = std::move(request), fail_request = std::move(fail_request)](Replica& replica) {
    if (!find_refusal()) return request(replica);
    replica.wait_for_barrier(min_commit_index, [&host, find_refusal, request,
                                                fail_request](const std::optional<Error>& barrier_error) {
      if (const auto error = barrier_error ? barrier_error : find_refusal()) return fail_request(*error);
      host.post_request(request);
    });
  });
}

}  // namespace lemark
