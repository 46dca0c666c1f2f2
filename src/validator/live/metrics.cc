#include "validator/live/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace lemark {
namespace {

std::string format_metrics(const LiveStatus& status) {
  prometheus::Registry registry;
  const auto add_gauge = [&](const std::string& name, const std::string& help, auto value,
                             const prometheus::Labels& labels = {}) {
    auto& family = prometheus::BuildGauge().Name("lemark_validator_" + name).Help(help).Register(registry);
    family.Add(labels).Set(static_cast<double>(value));
  };
  const auto add_counter = [&](const std::string& name, const std::string& help, uint64_t value,
                               const prometheus::Labels& labels = {}) {
    auto& family = prometheus::BuildCounter().Name("lemark_validator_" + name).Help(help).Register(registry);
    family.Add(labels).Increment(static_cast<double>(value));
  };
  const ValidationReport& report = status.report;
  add_gauge("valid",
            "1 if every event is present and legal; 0 if the verdict is partial, incomplete or invalid",
            report.is_valid());
  add_gauge("current_period_valid",
            "1 if there is no violation, every gap has ended and all later events are checked",
            report.get_period_verdict() == "valid");
  add_gauge("current_period_events", "Events that were fully checked since the latest gap",
            report.period.event_count);
  add_gauge("violations", "Violations found", report.violations.size());
  add_gauge("lost_windows", "Trace tails that may be lost", report.lost_windows.size());
  add_gauge("lag_seconds", "Age of the oldest unchecked event of a replica that is not silent",
            std::chrono::duration<double>(status.lag).count());
  add_gauge("awaited_events", "Cited events that silent replicas have not streamed",
            report.awaited_event_count);
  add_gauge("certified_index", "Highest index that a majority has co-signed", report.certified_index);
  add_counter("lost_events_total", "Cited events in lost trace tails", report.lost_event_count);
  add_counter("rebuilt_steps_total", "Steps whose message was rebuilt from the receiver's record",
              report.rebuilt_step_count);
  for (const ReplicaVerdict& verdict : report.replicas) {
    const prometheus::Labels labels{{"replica", format_replica_name(verdict.replica)}};
    add_gauge("replica_valid", "1 if the replica's trace is complete and legal", verdict.is_valid(), labels);
    add_gauge("replica_charged", "1 if a violation is charged to the replica", verdict.is_charged, labels);
    add_gauge("replica_silent", "1 if the replica does not stream its trace", verdict.is_silent, labels);
    add_gauge("pending_events", "Events that wait for another replica's", verdict.pending_event_count,
              labels);
    add_counter("events_total", "Events received", verdict.event_count, labels);
    uint64_t refused_count = 0;
    for (const RefusedMessages& refusal : report.refused_messages)
      refused_count += refusal.sender == verdict.replica ? refusal.count : 0;
    add_counter("refused_messages_total", "Messages of the replica that peers refused as forged or malformed",
                refused_count, labels);
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace

PageTable create_monitoring_pages(LiveValidator& validator) {
  const auto build_health_page = [&validator] {
    const ValidationReport report = validator.get_status().report;
    return Page{.body = format_report(report), .status_code = report.violations.empty() ? 200U : 503U};
  };
  return {{"/metrics",
           [&validator] {
             return Page{format_metrics(validator.get_status()), prometheus_content_type};
           }},
          {"/health", build_health_page}};
}

}  // namespace lemark
