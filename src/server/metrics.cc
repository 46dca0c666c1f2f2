#include "server/metrics.h"

#include <prometheus/text_serializer.h>

namespace lemark {
namespace {

prometheus::Histogram::BucketBoundaries get_latency_bounds() {
  return {0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02,
          0.03,    0.05,   0.075, 0.1,   0.25,  0.5,   1,      2.5,  5};
}

auto& register_family(auto builder, prometheus::Registry& registry, std::string_view name,
                      std::string_view help) {
  return builder.Name(fmt::format("lemark_{}", name)).Help(std::string(help)).Register(registry);
}

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string_view get_code_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return "invalid_argument";
    case ErrorCode::bad_signature:
      return "bad_signature";
    case ErrorCode::permission_denied:
      return "permission_denied";
    case ErrorCode::not_found:
      return "not_found";
    case ErrorCode::not_leader:
      return "not_leader";
    case ErrorCode::overloaded:
      return "overloaded";
    default:
      return "unavailable";
  }
}

template <typename Metric>
Metric& find_or_add(std::map<std::string, Metric*, std::less<>>& cache, std::string_view name,
                    const auto& add_metric) {
  auto found = cache.find(name);
  if (found == cache.end()) found = cache.emplace(name, add_metric()).first;
  return *found->second;
}

}  // namespace

Metrics::Metrics()
    : events_(register_family(prometheus::BuildCounter(), registry_, "events_total",
                              "Protocol and storage events, by name.")),
      request_errors_(register_family(prometheus::BuildCounter(), registry_, "request_errors_total",
                                      "Client requests that ended with an error, by code.")),
      job_durations_(register_family(prometheus::BuildHistogram(), registry_, "job_duration_seconds",
                                     "Run time of background jobs, by lane. The log and signer lanes sync.")),
      stage_durations_(register_family(prometheus::BuildHistogram(), registry_, "stage_seconds",
                                       "Samples of the time that transfers spend in each stage.")),
      receipted_transfers_(register_family(prometheus::BuildCounter(), registry_, "receipted_transfers_total",
                                           "Receipts returned on Submit streams.")
                               .Add({})),
      submit_latency_(register_family(prometheus::BuildHistogram(), registry_, "submit_duration_seconds",
                                      "Time from the arrival of a batch to its receipts.")
                          .Add({}, get_latency_bounds())),
      call_latency_(register_family(prometheus::BuildHistogram(), registry_, "call_duration_seconds",
                                    "Time from the arrival of a unary call to its answer.")
                        .Add({}, get_latency_bounds())),
      submitted_batches_(register_family(prometheus::BuildCounter(), registry_, "submitted_batches_total",
                                         "Batches received on Submit streams.")
                             .Add({})) {
  auto& results = register_family(prometheus::BuildCounter(), registry_, "batch_results_total",
                                  "Final answers to batches, by result.");
  for (const char* name : {"receipted", "expired", "refused", "invalid"})
    batch_results_.push_back(&results.Add({{"result", name}}));
}

void Metrics::count_event(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  find_or_add(counters_by_event_, name, [&] {
    return &events_.Add({{"event", std::string(name)}});
  }).Increment();
}

void Metrics::count_request_error(ErrorCode code) {
  request_errors_.Add({{"code", std::string(get_code_name(code))}}).Increment();
}

void Metrics::record_receipts(size_t transfer_count, Duration latency) {
  receipted_transfers_.Increment(static_cast<double>(transfer_count));
  submit_latency_.Observe(to_seconds(latency));
}

void Metrics::record_call(Duration latency) { call_latency_.Observe(to_seconds(latency)); }

void Metrics::record_job(std::string_view queue_name, Duration duration) {
  const std::scoped_lock lock(mutex_);
  find_or_add(histograms_by_queue_, queue_name, [&] {
    return &job_durations_.Add({{"lane", std::string(queue_name)}}, get_latency_bounds());
  }).Observe(to_seconds(duration));
}

void Metrics::record_stage(std::string_view stage_name, Duration duration) {
  const std::scoped_lock lock(mutex_);
  find_or_add(histograms_by_stage_, stage_name, [&] {
    return &stage_durations_.Add({{"stage", std::string(stage_name)}}, get_latency_bounds());
  }).Observe(to_seconds(duration));
}

void Metrics::set_gauge(std::string_view name, std::string_view help, double value,
                        const prometheus::Labels& labels) {
  register_family(prometheus::BuildGauge(), registry_, name, help).Add(labels).Set(value);
}

void Metrics::set_counter(std::string_view name, std::string_view help, double total) {
  prometheus::Counter& counter = register_family(prometheus::BuildCounter(), registry_, name, help).Add({});
  const std::scoped_lock lock(mutex_);
  counter.Increment(total - counter.Value());
}

std::vector<prometheus::ClientMetric::Bucket> Metrics::get_submit_latency() const {
  return submit_latency_.Collect().histogram.bucket;
}

std::string Metrics::format_text() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

}  // namespace lemark
