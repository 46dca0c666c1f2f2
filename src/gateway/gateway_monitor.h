#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include <mutex>
#include <stop_token>

#include "client/client.h"
#include "gateway/http_message.h"

namespace lemark {

// The gateway's health and metrics. Thread-safe.
class GatewayMonitor {
 public:
  GatewayMonitor();

  // Once a second, refreshes the client's configuration, and makes a read that a second replica confirms.
  // An external key also signs a probe. The monitor must outlive `client`.
  void probe_until_stopped(const std::stop_token& stop_token, Client& client);
  void count_response(HttpStatus status);

  // Returns "" if a recent probe has succeeded, and the member may pay.
  std::string describe_health_failure() const;
  HttpResponse format_health() const;
  HttpResponse format_metrics() const;

 private:
  void probe_key(const SigningKey& key);
  void start_probe(Client& client);
  void record_probe(const std::string& member, const Result<std::shared_ptr<const Configuration>>& result);

  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& responses_;
  prometheus::Gauge& health_gauge_;
  prometheus::Gauge& configuration_gauge_;
  std::atomic<bool> is_probing_ = false;
  mutable std::mutex mutex_;  // Guards the rest.
  std::chrono::steady_clock::time_point result_expiry_time_;
  std::string probe_failure_;
  std::string key_failure_;
  bool is_probing_key_ = false;
};

}  // namespace lemark
