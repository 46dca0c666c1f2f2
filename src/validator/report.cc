#include "validator/report.h"

#include <nlohmann/json.hpp>

#include "common/text.h"
#include "model/event_text.h"
#include "receipt/configuration.h"

namespace lemark {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t max_printed_step_count = 8;
constexpr size_t max_printed_period_count = 8;

std::vector<std::string> format_own_steps(const Violation& violation) {
  std::vector<std::string> lines;
  for (const ReplicaStep& step : violation.preceding_steps) {
    if (step.replica == violation.replica) lines.push_back(format_event(step.record.event));
  }
  lines.erase(lines.begin(), lines.end() - std::min(lines.size(), max_printed_step_count));
  return lines;
}

Json describe_time(Timestamp time) { return time == 0 ? Json() : Json(format_timestamp(time)); }

std::string_view get_past_verdict(const Period& period) {
  return period.is_fully_checked ? "valid" : "partial";
}

Json describe_period(const Period& period, std::string_view verdict) {
  return {{"verdict", verdict},
          {"start_time", describe_time(period.start_time)},
          {"end_time", describe_time(period.end_time)},
          {"event_count", period.event_count}};
}

std::string format_past_periods(std::span<const Period> periods) {
  std::string text;
  for (const Period& period : periods.last(std::min(periods.size(), max_printed_period_count))) {
    text += fmt::format("Period until {}: {}, {} events\n",
                        period.end_time == 0 ? "the upgrade" : format_timestamp(period.end_time),
                        get_past_verdict(period), period.event_count);
  }
  return text;
}

std::string format_lost_windows(const std::vector<LostWindow>& windows) {
  std::string text;
  for (const LostWindow& window : windows) {
    text += fmt::format("r{}: the {}tail after event {}{} may be lost; other replicas cite {} events of it\n",
                        window.replica, window.is_bounded ? "bounded " : "",
                        format_stamp({window.incarnation, window.last_sequence}),
                        window.last_event_time == 0 ? "" : " at " + format_timestamp(window.last_event_time),
                        window.lost_event_count);
  }
  if (std::ranges::any_of(windows, &LostWindow::is_bounded)) {
    text +=
        "A power loss leaves a bounded tail. Every step behind a vote or a co-signature is checked; the "
        "replica's answers to clients in that tail are unknown.\n";
  }
  return text;
}

std::string format_refused_messages(const std::vector<RefusedMessages>& refusals) {
  std::string text;
  for (const RefusedMessages& refusal : refusals) {
    text += fmt::format("r{} sent forged or malformed messages: r{} refused {}, from {} to {}\n",
                        refusal.sender, refusal.receiver, refusal.count, format_timestamp(refusal.first_time),
                        format_timestamp(refusal.last_time));
  }
  if (!text.empty())
    text += "A refused message has no effect. The receiver's record is the only evidence of its sender.\n";
  return text;
}

Json describe_violation(const Violation& violation) {
  const auto describe_replica = [](ReplicaId id) {
    return id == no_replica ? Json() : Json(format_replica_name(id));
  };
  Json json{{"replica", describe_replica(violation.replica)},
            {"charged_replica", describe_replica(violation.charged_replica)}};
  if (violation.record) {
    json["rule"] = format_step_name(violation.record->event.step);
    json["event"] = format_event(violation.record->event);
  }
  json["condition"] = violation.condition;
  json["values"] = violation.values;
  json["preceding_steps"] = format_own_steps(violation);
  return json;
}

}  // namespace

Bytes Violation::encode_violation() const {
  std::vector<ByteView> texts{to_byte_view(condition)};
  for (const std::string& value : values) texts.push_back(to_byte_view(value));
  return encode_fields(replica, charged_replica, record, texts, preceding_steps);
}

Violation Violation::decode_violation(const Bytes& bytes) {
  Violation violation;
  ByteReader reader(bytes);
  std::vector<ByteView> texts;
  reader.read_fields(violation.replica, violation.charged_replica, violation.record, texts,
                     violation.preceding_steps);
  violation.condition = to_string_view(texts.at(0));
  for (const ByteView text : std::span(texts).subspan(1)) violation.values.emplace_back(to_string_view(text));
  return violation;
}

std::string_view ValidationReport::get_verdict() const {
  if (!violations.empty()) return "invalid";
  if (awaited_event_count > 0 || is_behind) return "incomplete";
  return std::ranges::all_of(replicas, &ReplicaVerdict::is_complete) ? "valid" : "partial";
}

std::string_view ValidationReport::get_period_verdict() const {
  if (get_verdict() != "partial") return get_verdict();
  const bool has_open_gap = std::ranges::any_of(
      replicas, [](const ReplicaVerdict& verdict) { return verdict.is_in_gap && !verdict.is_replaced; });
  return has_open_gap || period.event_count == 0 ? "partial" : "valid";
}

std::string format_violation(const Violation& violation) {
  if (violation.is_unattributed()) {
    return "unattributed violation: the traces do not show which replica caused it\n  failed condition: " +
           format_failure({violation.condition, "", violation.values});
  }
  if (!violation.record)
    return fmt::format("r{}: unusable trace: {}", violation.replica, violation.condition);
  const TraceEvent& event = violation.record->event;
  std::string text = fmt::format("r{}: illegal step {}\n  event: {}\n", violation.replica,
                                 format_step_name(event.step), format_event(event));
  if (violation.charged_replica != violation.replica) {
    text += fmt::format(
        "  charged to r{}, whose trace does not explain the message\n"
        "  the record of r{} is the only evidence of that message, so examine both replicas\n",
        violation.charged_replica, violation.replica);
  }
  text += "  failed condition: " + format_failure({violation.condition, "", violation.values});
  text += "\n  preceding steps:";
  for (const std::string& line : format_own_steps(violation)) text += "\n    " + line;
  return text;
}

std::string format_report(const ValidationReport& report) {
  std::string text =
      fmt::format("{}: {} events, {} lost, certified through {}.{}\n", report.get_verdict(),
                  report.event_count, report.lost_event_count, report.certified_term, report.certified_index);
  for (const ReplicaVerdict& verdict : report.replicas) {
    text += fmt::format("  r{}: {}, {} events{}{}\n", verdict.replica, verdict.get_verdict(),
                        verdict.event_count, verdict.is_silent ? ", silent" : "",
                        verdict.is_complete ? "" : ", with a lost or unconfirmed tail");
  }
  text += format_lost_windows(report.lost_windows) + format_refused_messages(report.refused_messages) +
          format_past_periods(report.past_periods);
  if (report.is_behind) text += "The validator has not caught up with the traces. Ask again later.\n";
  if (report.get_verdict() == "partial") {
    text +=
        "No step is illegal, but some cannot be checked. A power loss, a stopped replica or a missing anchor "
        "causes that, and so can a host that hides steps.\n";
    text += report.get_period_verdict() == "valid"
                ? fmt::format("Current period: valid. All {} events since {} are fully checked.\n",
                              report.period.event_count, format_timestamp(report.period.start_time))
                : "Current period: partial. A gap has not ended yet.\n";
  }
  for (const Violation& violation : report.violations) text += format_violation(violation) + "\n";
  return text;
}

Json describe_report(const ValidationReport& report) {
  Json json{{"valid", report.is_valid()},
            {"verdict", report.get_verdict()},
            {"current_period", describe_period(report.period, report.get_period_verdict())},
            {"periods", Json::array()},
            {"event_count", report.event_count},
            {"lost_event_count", report.lost_event_count},
            {"awaited_event_count", report.awaited_event_count},
            {"behind", report.is_behind},
            {"rebuilt_step_count", report.rebuilt_step_count},
            {"late_event_count", report.late_event_count},
            {"certified_term", report.certified_term.get_number()},
            {"certified_index", report.certified_index},
            {"replicas", Json::array()},
            {"lost_windows", Json::array()},
            {"refused_messages", Json::array()},
            {"violations", Json::array()}};
  for (const Period& period : report.past_periods)
    json["periods"].push_back(describe_period(period, get_past_verdict(period)));
  json["periods"].push_back(json["current_period"]);
  for (const ReplicaVerdict& verdict : report.replicas) {
    json["replicas"].push_back({{"id", format_replica_name(verdict.replica)},
                                {"valid", verdict.is_valid()},
                                {"verdict", verdict.get_verdict()},
                                {"silent", verdict.is_silent},
                                {"event_count", verdict.event_count},
                                {"pending_event_count", verdict.pending_event_count}});
  }
  for (const LostWindow& window : report.lost_windows) {
    json["lost_windows"].push_back({{"replica", format_replica_name(window.replica)},
                                    {"last_event", format_stamp({window.incarnation, window.last_sequence})},
                                    {"last_event_time", describe_time(window.last_event_time)},
                                    {"lost_event_count", window.lost_event_count},
                                    {"bounded", window.is_bounded}});
  }
  for (const RefusedMessages& refusal : report.refused_messages) {
    json["refused_messages"].push_back({{"sender", format_replica_name(refusal.sender)},
                                        {"receiver", format_replica_name(refusal.receiver)},
                                        {"count", refusal.count},
                                        {"first_time", describe_time(refusal.first_time)},
                                        {"last_time", describe_time(refusal.last_time)}});
  }
  for (const Violation& violation : report.violations)
    json["violations"].push_back(describe_violation(violation));
  return json;
}

}  // namespace lemark
