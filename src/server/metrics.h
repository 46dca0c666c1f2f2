#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <mutex>
#include <string>

#include "common/error.h"
#include "common/types.h"

namespace lemark {

// The final answer to a batch. `invalid` is the client's fault, and `refused` is not.
enum class BatchResult : uint8_t { receipted, expired, refused, invalid };

inline Duration get_elapsed_time(std::chrono::steady_clock::time_point start_time) {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
}

// The Prometheus metrics of one replica process. docs/operations.md lists them. Thread-safe.
class Metrics {
 public:
  Metrics();

  // Counts in lemark_events_total{event=`name`}.
  void count_event(std::string_view name);
  void count_request_error(ErrorCode code);
  void count_submitted_batch() { submitted_batches_.Increment(); }
  void count_batch_result(BatchResult result) { batch_results_[static_cast<size_t>(result)]->Increment(); }
  void record_receipts(size_t transfer_count, Duration latency);
  void record_call(Duration latency);
  void record_stage(std::string_view stage_name, Duration duration);
  void record_job(std::string_view queue_name, Duration duration);
  // Both name the metric lemark_`name`. A `total` never decreases.
  void set_gauge(std::string_view name, std::string_view help, double value,
                 const prometheus::Labels& labels = {});
  void set_counter(std::string_view name, std::string_view help, double total);

  uint64_t get_receipted_transfer_count() const {
    return static_cast<uint64_t>(receipted_transfers_.Value());
  }
  uint64_t get_submitted_batch_count() const { return static_cast<uint64_t>(submitted_batches_.Value()); }
  std::vector<prometheus::ClientMetric::Bucket> get_submit_latency() const;
  std::string format_text() const;

 private:
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& events_;
  prometheus::Family<prometheus::Counter>& request_errors_;
  prometheus::Family<prometheus::Histogram>& job_durations_;
  prometheus::Family<prometheus::Histogram>& stage_durations_;
  prometheus::Counter& receipted_transfers_;
  prometheus::Histogram& submit_latency_;
  prometheus::Histogram& call_latency_;
  prometheus::Counter& submitted_batches_;
  std::vector<prometheus::Counter*> batch_results_;

  // A lookup by labels allocates, which is too slow for the replica thread and the queues.
  std::mutex mutex_;
  std::map<std::string, prometheus::Counter*, std::less<>> counters_by_event_;
  std::map<std::string, prometheus::Histogram*, std::less<>> histograms_by_queue_;
  std::map<std::string, prometheus::Histogram*, std::less<>> histograms_by_stage_;
};

}  // namespace lemark
