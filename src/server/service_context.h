#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include "server/replica_host.h"

namespace lemark {

// What the handlers of every gRPC service share. Thread-safe.
struct ServiceContext {
  const ServerConfig& config;
  ReplicaHost& host;
  CallerRegistry& callers;
  Metrics& metrics;
  // Verifies batches and builds responses, shared fairly between callers.
  WorkerPool& workers;
  std::atomic<bool> is_draining = false;
  // Batches and reads that were accepted and are not yet answered.
  std::atomic<size_t> active_request_count = 0;
  // The replica's, as of its latest Submit request.
  std::atomic<FormatVersion> format_version = initial_format_version;

  // Throws Error(unavailable) while the replica is draining.
  void require_serving() const;
  // Throws Error(overloaded) if `call_count` exceeds the limit on a caller's active calls.
  void require_call_capacity(const Caller& caller, size_t call_count) const;
};

// Returns the tag of one gRPC operation. An RPC thread calls `handle_completion` with its result.
void* create_completion_tag(std::function<void(bool is_ok)> handle_completion);
// Runs the completions of `queue` until it shuts down.
void run_completion_queue(grpc::CompletionQueue& queue);
// Runs `task` on the thread of `queue` after `delay`.
void schedule_on_queue(grpc::CompletionQueue& queue, Duration delay, std::function<void()> task);

}  // namespace lemark
