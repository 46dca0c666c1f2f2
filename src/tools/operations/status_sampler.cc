#include "tools/operations/status_sampler.h"

#include <cmath>

namespace lemark {
namespace {

constexpr size_t max_sample_count = 600;

// Maps a bucket's upper bound in seconds to its cumulative count.
using LatencyCounts = std::map<double, double>;

// Interpolates within a bucket, as Prometheus's histogram_quantile does.
Json estimate_quantile_ms(const LatencyCounts& counts, double fraction) {
  if (counts.empty() || counts.rbegin()->second <= 0) return nullptr;
  const double rank = fraction * counts.rbegin()->second;
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [upper_bound, count] : counts) {
    if (std::isinf(upper_bound)) break;
    if (count >= rank) {
      return 1000 * std::lerp(lower_bound, upper_bound, (rank - lower_count) / (count - lower_count));
    }
    lower_bound = upper_bound;
    lower_count = count;
  }
  return 1000 * lower_bound;
}

void add_latency_counts(const v1::GetStatisticsResponse& statistics, double sign, LatencyCounts& counts) {
  for (const auto& bucket : statistics.submit_latency()) {
    counts[bucket.upper_bound_seconds()] += sign * static_cast<double>(bucket.cumulative_count());
  }
}

}  // namespace

void StatusSampler::add_reports(const std::vector<ReplicaReport>& reports, double time_seconds) {
  double transfers_per_second = 0;
  uint64_t batch_count = 0;
  LatencyCounts latency_counts;
  for (const ReplicaReport& report : reports) {
    if (!report.statistics) continue;
    const Baseline previous = std::exchange(baselines_[report.record.id], {*report.statistics, time_seconds});
    const uint64_t count = report.statistics->receipted_transfer_count();
    const uint64_t previous_count = previous.statistics.receipted_transfer_count();
    const uint64_t batch_total = report.statistics->submitted_batch_count();
    if (previous.time_seconds != 0)
      batch_count += batch_total - std::min(batch_total, previous.statistics.submitted_batch_count());
    // The count of a replica that has restarted is lower.
    if (previous.time_seconds == 0 || time_seconds <= previous.time_seconds || count <= previous_count)
      continue;
    transfers_per_second +=
        static_cast<double>(count - previous_count) / (time_seconds - previous.time_seconds);
    add_latency_counts(*report.statistics, 1, latency_counts);
    add_latency_counts(previous.statistics, -1, latency_counts);
  }
  if (samples_.size() == max_sample_count) samples_.pop_front();
  samples_.push_back(
      {{"time", time_seconds},
       {"transfers_per_second", samples_.empty() ? Json() : Json(std::round(transfers_per_second))},
       {"submitted_batch_count", batch_count},
       {"p50_ms", estimate_quantile_ms(latency_counts, 0.5)},
       {"p99_ms", estimate_quantile_ms(latency_counts, 0.99)}});
}

}  // namespace lemark
