#pragma once

// A replica that is behind must not refuse a request for good because of its outdated configuration. So such
// a refusal is sent only if it still holds after a read barrier.

#include "server/service_loop.h"

namespace lemark {

// Confirms the denials of one RPC thread. They share barriers at a limited rate, since any key can cause one.
class DenialCheck {
 public:
  explicit DenialCheck(ServiceLoop& loop) : loop_(loop) {}

  // `check_caller` consults the CallerRegistry again, and throws if it refuses the caller. `send_error` gets
  // that Error, or else Error(unavailable). Both run on the RPC thread, after this call has returned.
  void confirm_denial(const Error& denial, std::function<void()> check_caller,
                      std::function<void(const Error&)> send_error);

 private:
  struct Denial {
    Error error;
    std::function<void()> check_caller;
    std::function<void(const Error&)> send_error;
  };

  void schedule_barrier();
  void start_barrier();
  void finish_barrier(const std::optional<Error>& barrier_error);

  ServiceLoop& loop_;
  std::vector<Denial> waiting_denials_;
  std::vector<Denial> started_denials_;  // They precede the barrier in progress.
  http2::TimePoint next_start_time_;
};

// Runs `request` on the replica thread, unless `check_configuration` throws both for the replica's
// configuration and for the one after a read barrier. `fail_request` gets that Error, or the barrier's. Only
// for a known party.
void post_checked_request(ReplicaHost& host, LogIndex min_commit_index,
                          std::function<void(const Configuration&)> check_configuration,
                          ReplicaHost::Request request, std::function<void(const Error&)> fail_request);

}  // namespace lemark
