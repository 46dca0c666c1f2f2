#pragma once

#include <atomic>

#include "http/page_server.h"
#include "server/port_probe.h"
#include "server/refill_probe.h"
#include "server/service_context.h"

namespace lemark {

// Samples the replica's status, and serves /metrics, /healthz and /readyz from the latest sample, so
// that they answer even while the replica thread is stalled. Thread-safe.
class Monitor {
 public:
  Monitor(ServiceContext& context, const PortProbe& port_probe);

  // Asks the replica thread for a new sample, unless a request is outstanding.
  void request_sample();
  // The role is "starting" before the first sample.
  ReplicaStatus get_status() const;
  // Each is empty if all is well, and otherwise gives the reason. A ready replica serves clients.
  std::string get_unready_reason() const;
  std::string get_unhealthy_reason() const;

 private:
  void store_sample(ReplicaStatus status);
  std::string get_stall_reason() const;
  bool has_uncounted_refill();
  void update_status_metrics();
  void update_process_metrics();

  ServiceContext& context_;
  const PortProbe& port_probe_;
  mutable std::mutex mutex_;
  ReplicaStatus status_{.role = "starting", .health_detail = "replaying the log"};
  std::optional<std::chrono::steady_clock::time_point> request_time_;
  RefillProbe refill_probe_;
  std::optional<std::string> refill_request_id_;  // The one that status_ counts.
  std::atomic<bool> can_cosign_ = false;
  std::optional<PageServer> page_server_;
};

}  // namespace lemark
