#include "simulation/trace_monitor.h"

#include "model/event_text.h"

namespace lemark::simulation {

void TraceMonitor::record_event(ReplicaId replica, const TraceEvent& event) {
  if (context_.is_verbose()) context_.log_line("  r{} {}", replica, format_event(event));
  context_.update_fingerprint(
      {reinterpret_cast<const uint8_t*>(event.arguments.data()), sizeof event.arguments});
  last_stamps_.at(replica) = event.stamp;
  recording_.push_back({replica, event});
  if (loses_trace_tails_) {
    unsynced_events_[replica].push_back(event);
    if (context_.get_random().draw_percent(3)) flush_events(replica);
    return;
  }
  validator_.add_event(replica, event);
  // Every cause has arrived already, so an event that waits can be judged at once.
  if (validator_.get_pending_count(replica) > 0) validator_.finish_validation();
  report_violations();
}

void TraceMonitor::flush_events(ReplicaId replica) {
  for (const TraceEvent& event : unsynced_events_[replica]) validator_.add_event(replica, event);
  unsynced_events_[replica].clear();
  report_violations();
}

void TraceMonitor::end_incarnation(ReplicaId replica, bool is_power_loss) {
  if (!loses_trace_tails_ || !is_power_loss) return;
  std::vector<TraceEvent>& events = unsynced_events_[replica];
  const size_t lost_count = context_.get_random().draw_in_range(0, events.size());
  context_.log_line("r{} loses {} trace events", replica, lost_count);
  context_.increment_counter("fault.lost_trace_event", lost_count);
  events.resize(events.size() - lost_count);
  flush_events(replica);
  validator_.report_lost_tail(replica);
}

void TraceMonitor::discard_trace(ReplicaId replica) {
  recording_.push_back({replica, std::nullopt});
  validator_.report_lost_tail(replica);
}

void TraceMonitor::finish_validation() {
  for (const auto& [replica, events] : unsynced_events_) flush_events(replica);
  validator_.finish_validation();
  report_violations();
  context_.throw_if_failed();
  if (validator_.has_violation() && excused_replica_ != no_replica) return;
  const ValidationReport report = validator_.get_report();
  context_.increment_counter("validator.rebuilt_step", report.rebuilt_step_count);
  require_condition(report.is_valid_or_partial() && (loses_trace_tails_ || report.lost_event_count == 0),
                    "P6: {}", format_report(report));
}

void TraceMonitor::report_violations() {
  const std::vector<Violation>& violations = validator_.get_violations();
  for (; reported_violation_count_ < violations.size(); ++reported_violation_count_) {
    if (violations[reported_violation_count_].charged_replica == excused_replica_) continue;
    context_.report_failure("P6: {}", format_violation(violations[reported_violation_count_]));
  }
}

}  // namespace lemark::simulation
