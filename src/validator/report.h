#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "trace/trace_file_format.h"
#include "validator/periods.h"

namespace lemark {

struct ReplicaStep {
  ReplicaId replica = 0;
  TraceRecord record;

  static auto tie_fields(auto& self) { return std::tie(self.replica, self.record); }
};

struct Violation {
  // Then both replicas are no_replica, and `values` lists the events that could not be replayed.
  bool is_unattributed() const { return charged_replica == no_replica; }

  ReplicaId replica = 0;              // Whose trace shows the violation.
  ReplicaId charged_replica = 0;      // The sender, if its trace does not explain a consumed message.
  std::optional<TraceRecord> record;  // Empty if the trace itself is damaged.
  std::string condition;
  std::vector<std::string> values;           // Of the form "name = value".
  std::vector<ReplicaStep> preceding_steps;  // Of all replicas, each replica's in order.

  // Bytes, because a condition can exceed the 255 bytes of an encoded string.
  Bytes encode_violation() const;
  static Violation decode_violation(const Bytes& bytes);
};

// The end of a process's trace, after which a power loss or a lost disk may have taken events.
struct LostWindow {
  ReplicaId replica = 0;
  uint64_t incarnation = 0;
  uint64_t last_sequence = 0;
  uint64_t lost_event_count = 0;  // Up to the last event that another replica cites.
  // Every step behind a vote or a co-signature is in the trace, so the window does not affect the verdict.
  bool is_bounded = false;
  Timestamp last_event_time = 0;  // 0 if it is unknown.
};

// The messages of one sender that one receiver has refused as forged or malformed. A refusal is a legal step,
// and no signature proves who sent the message, so it charges nobody.
struct RefusedMessages {
  ReplicaId sender = 0;
  ReplicaId receiver = 0;
  uint64_t count = 0;
  Timestamp first_time = 0;
  Timestamp last_time = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.sender, self.receiver, self.count, self.first_time, self.last_time);
  }
};

struct ReplicaVerdict {
  // "invalid", "partial" or "valid", as for the whole report.
  std::string_view get_verdict() const {
    return is_charged ? "invalid" : is_complete && !is_suspected ? "valid" : "partial";
  }
  bool is_valid() const { return get_verdict() == "valid"; }

  ReplicaId replica = 0;
  bool is_charged = false;
  bool is_silent = false;
  bool is_complete = true;  // False after a lost tail that is not bounded, or one that no anchor confirms.
  uint64_t event_count = 0;
  uint64_t pending_event_count = 0;  // Checked locally, but not yet against the history.
  bool is_suspected = false;         // A violation is unattributed, so any replica may have caused it.
  bool is_replaced = false;          // Governors have removed it, and its trace may never continue.
  bool is_in_gap = false;            // Its latest steps may be missing from its trace.
};

struct ValidationReport {
  // "invalid"; or "incomplete" while events are unread, or cited and have not arrived; or "partial"
  // if all events are legal but some trace is not known to be complete; or "valid".
  std::string_view get_verdict() const;
  bool is_valid() const { return get_verdict() == "valid"; }
  // True for "valid" and "partial". A host can feign a power loss, so only a caller that knows of a real one
  // may settle for this.
  bool is_valid_or_partial() const { return violations.empty() && awaited_event_count == 0 && !is_behind; }
  // As get_verdict, except that a gap which has ended before `period` does not count.
  std::string_view get_period_verdict() const;

  uint64_t event_count = 0;
  uint64_t lost_event_count = 0;
  uint64_t awaited_event_count = 0;  // Cited, and still to come from a silent replica.
  uint64_t rebuilt_step_count = 0;   // Steps whose message was rebuilt from the receiver's record.
  uint64_t late_event_count = 0;     // Replayed after their effects, so that only local checks applied.
  Term certified_term = 0;
  LogIndex certified_index = 0;
  Period period;  // The events after the latest one that a gap kept from a full check.
  std::vector<Period> past_periods;
  std::vector<ReplicaVerdict> replicas;
  std::vector<LostWindow> lost_windows;
  std::vector<RefusedMessages> refused_messages;  // In the order of the senders, and then of the receivers.
  std::vector<Violation> violations;  // In the order found. At most one is charged to each replica.
  bool is_behind = false;  // The live validator has not checked the events that the verdict must cover.
};

// Names the replica, the event, the rule, the failed condition with its values, and the steps before it.
std::string format_violation(const Violation& violation);
// The verdict and counts, each replica's verdict, the lost windows, the refused messages and the violations.
std::string format_report(const ValidationReport& report);
nlohmann::ordered_json describe_report(const ValidationReport& report);

}  // namespace lemark
