#include "simulation/trace_monitor.h"

#include "model/event_text.h"

namespace lemark::simulation {

void mark_last_events_lost(std::vector<RecordedEvent>& recording, ReplicaId replica, size_t event_count) {
  for (auto position = recording.end(); event_count > 0;) {
    if ((--position)->replica != replica || !position->event) continue;
    position->is_lost = true;
    --event_count;
  }
}

void TraceMonitor::record_event(ReplicaId replica, const TraceEvent& event) {
  if (context_.is_verbose()) context_.log_line("  r{} {}", replica, format_event(event));
  context_.update_fingerprint(
      {reinterpret_cast<const uint8_t*>(event.arguments.data()), sizeof event.arguments});
  // A trace that starts without a signer state may have lost its beginning.
  has_unbounded_tail_ |= last_stamps_.at(replica).sequence == 0 && event.step == Step::lose_signer;
  last_stamps_.at(replica) = event.stamp;
  if (is_stopped_) return;
  recording_.push_back({replica, event});
  if (loses_trace_tails_) {
    unsynced_events_[replica].push_back(event);
    if (context_.get_random().draw_percent(3) || event.stamp.sequence == 1) flush_events(replica);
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

void TraceMonitor::lose_tail(ReplicaId replica, const std::optional<Stamp>& backup_stamp) {
  if (!loses_trace_tails_) return;
  // The backups are of no use if the anchor is lost too.
  const bool is_bounded = backup_stamp && !context_.get_random().draw_percent(10);
  std::vector<TraceEvent>& events = unsynced_events_[replica];
  const auto max_lost_count = std::ranges::count_if(events, [&](const TraceEvent& event) {
    return !is_bounded || event.stamp.incarnation != backup_stamp->incarnation ||
           event.stamp.sequence > backup_stamp->sequence;
  });
  const size_t lost_count = context_.get_random().draw_percent(is_bounded ? 50 : 0)
                                ? max_lost_count
                                : context_.get_random().draw_in_range(0, max_lost_count);
  context_.log_line("r{} loses {} trace events", replica, lost_count);
  context_.increment_counter("fault.lost_trace_event", lost_count);
  events.resize(events.size() - lost_count);
  mark_last_events_lost(recording_, replica, lost_count);
  recording_.push_back({replica, std::nullopt, is_bounded});
  flush_events(replica);
  context_.increment_counter(is_bounded ? "fault.bounded_trace_tail" : "fault.unbounded_trace_tail");
  if (is_bounded) return validator_.report_bounded_tail(replica);
  has_unbounded_tail_ = true;
  validator_.report_lost_tail(replica);
}

void TraceMonitor::discard_trace(ReplicaId replica) {
  recording_.push_back({replica, std::nullopt});
  has_unbounded_tail_ = true;
  validator_.report_lost_tail(replica);
}

void TraceMonitor::finish_validation() {
  if (is_stopped_) return;
  for (const auto& [replica, events] : unsynced_events_) flush_events(replica);
  validator_.finish_validation();
  report_violations();
  context_.throw_if_failed();
  if (validator_.has_violation() && excused_replica_ != no_replica) return;
  const ValidationReport report = validator_.get_report();
  context_.increment_counter("validator.rebuilt_step", report.rebuilt_step_count);
  require_condition(report.is_valid_or_partial() && (loses_trace_tails_ || report.lost_event_count == 0),
                    "P6: {}", format_report(report));
  require_condition(report.is_valid() || has_unbounded_tail_, "P6: a power loss has cost the verdict: {}",
                    format_report(report));
}

void TraceMonitor::report_violations() {
  const std::vector<Violation>& violations = validator_.get_violations();
  for (; reported_violation_count_ < violations.size(); ++reported_violation_count_) {
    const Violation& violation = violations[reported_violation_count_];
    if (excused_replica_ != no_replica && violation.charged_replica == excused_replica_) continue;
    context_.report_failure("P6: {}", format_violation(violation));
  }
}

}  // namespace lemark::simulation
