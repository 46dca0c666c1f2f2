#pragma once

#include <deque>
#include <map>

#include "tools/operations/operator_client.h"

namespace lemark {

// Turns the replicas' cumulative statistics into a bounded series of throughput and latency samples.
class StatusSampler {
 public:
  // Appends one sample for the time since the previous call. `time_seconds` is Unix time.
  void add_reports(const std::vector<ReplicaReport>& reports, double time_seconds);
  // Each has `time`, `submitted_batch_count`, `transfers_per_second` (null in the first), and `p50_ms` and
  // `p99_ms`, which are null without traffic.
  const std::deque<Json>& get_samples() const { return samples_; }

 private:
  struct Baseline {
    v1::GetStatisticsResponse statistics;
    double time_seconds = 0;
  };

  std::map<ReplicaId, Baseline> baselines_;
  std::deque<Json> samples_;
};

}  // namespace lemark
