#pragma once

#include "runtime/signature_cache.h"
#include "server/read_scheduler.h"
#include "server/replica_host.h"
#include "server/request_pacer.h"

namespace lemark {

// As ReplicaHost::get_monotonic_time.
inline Duration to_monotonic_time(std::chrono::steady_clock::time_point time) {
  return std::chrono::duration_cast<Duration>(time.time_since_epoch());
}

// What the handlers of every gRPC service share. Thread-safe.
struct ServiceContext {
  const ServerConfig& config;
  ReplicaHost& host;
  CallerRegistry& callers;
  Metrics& metrics;
  // Verifies large batches and builds large responses, shared fairly between callers.
  WorkerPool& workers;
  SubmitCredits submit_credits{config.limits.max_submit_bytes};
  AdmissionController admission_controller;
  SignatureCache signature_cache{config.replica.get_origin(), /*slot_count=*/size_t{1} << 17};
  std::atomic<bool> is_draining = false;
  // Batches and reads that were accepted and are not yet answered.
  std::atomic<size_t> active_request_count = 0;
  // The replica's, as of its latest request.
  std::atomic<FormatVersion> format_version = min_peer_protocol_version;
  // Only for the replica thread.
  const ReadScheduler::Dependencies read_dependencies{
      .get_time = &std::chrono::steady_clock::now,
      .schedule_task = std::bind_front(&ReplicaHost::schedule_callback, &host),
      // Admission can keep the origin's window below its limit.
      .has_write_backlog = [this] {
        return host.get_replica().has_write_backlog() ||
               admission_controller.is_refusing(to_monotonic_time(std::chrono::steady_clock::now()));
      }};
  ReadScheduler read_scheduler{read_dependencies, config.replica.read_timeout,
                               ReadScheduler::paced_read_count};
  ReadScheduler poll_scheduler{read_dependencies, config.replica.read_timeout,
                               ReadScheduler::paced_poll_count};
  RequestPacer listing_pacer{{read_dependencies.get_time, read_dependencies.schedule_task}};
  RequestPacer proposal_pacer{{read_dependencies.get_time, read_dependencies.schedule_task}};
  // Gets each status before a client does, so that the monitoring pages never show an older one.
  std::function<void(const ReplicaStatus&)> record_status;

  // Throws Error(unavailable) while the replica is draining.
  void require_serving() const {
    if (is_draining) throw_error(ErrorCode::unavailable, "r{} is draining", config.replica.id);
  }
  // Throws Error(overloaded) if `call_count` exceeds the limit on a caller's active calls.
  void require_call_capacity(const Caller& caller, size_t call_count) const {
    if (call_count <= config.limits.max_active_call_count) return;
    throw_error(ErrorCode::overloaded, "{} has {} calls in progress, its limit", caller.name,
                config.limits.max_active_call_count);
  }
};

}  // namespace lemark
