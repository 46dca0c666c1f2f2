#include "client/batch_pacer.h"

namespace lemark {
namespace {

// Bounds the interval, and the effect of one slow batch on those that follow it.
constexpr Duration max_batch_latency_sample = std::chrono::milliseconds(400);
constexpr Duration min_rate_sample_duration = std::chrono::milliseconds(50);
// Above this rate of the ledger, the interval grows in proportion to it.
constexpr double busy_entries_per_second = 50'000;
constexpr double max_load_factor = 4;
// It does not grow beyond the time in which the client submits this many transfers.
constexpr double target_batch_transfer_count = 5;
constexpr int batch_smoothing_count = 8;
constexpr int writes_per_latency = 10;
constexpr Duration max_write_interval = std::chrono::milliseconds(4);

}  // namespace

void BatchPacer::record_latency(Duration latency) {
  // The estimate falls faster than it rises, so that a stall does not slow the batches after it.
  const Duration difference = std::min(latency, max_batch_latency_sample) - smoothed_latency_;
  smoothed_latency_ += difference / (difference < Duration::zero() ? 4 : 8);
}

void BatchPacer::record_batch(size_t transfer_count, Duration elapsed_time) {
  batch_time_ += std::min(elapsed_time, max_batch_latency_sample) - batch_time_ / batch_smoothing_count;
  transfer_count_ += static_cast<double>(transfer_count) - transfer_count_ / batch_smoothing_count;
}

void BatchPacer::record_commit_index(LogIndex index, TimePoint now) {
  if (sample_time_) {
    const std::chrono::duration<double> duration = now - *sample_time_;
    if (duration < min_rate_sample_duration) return;
    entries_per_second_ = static_cast<double>(index - std::min(index, sample_index_)) / duration.count();
  }
  sample_index_ = index;
  sample_time_ = now;
}

Duration BatchPacer::get_interval(const ClientOptions& options) const {
  const auto interval =
      std::max<Duration>(options.min_batch_interval, smoothed_latency_ / options.pipeline_depth);
  auto max_interval = interval * std::min(entries_per_second_ / busy_entries_per_second, max_load_factor);
  if (transfer_count_ > 0)
    max_interval = std::min(max_interval, batch_time_ * (target_batch_transfer_count / transfer_count_));
  return std::max(interval, std::chrono::duration_cast<Duration>(max_interval));
}

Duration BatchPacer::get_write_interval() const {
  return std::min(smoothed_latency_ / writes_per_latency, max_write_interval);
}

}  // namespace lemark
