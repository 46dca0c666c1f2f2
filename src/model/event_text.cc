#include "model/event_text.h"

#include <fmt/format.h>

#include "common/text.h"
#include "model/rules.h"

namespace lemark {
namespace {

std::string format_replica(uint64_t replica) {
  return replica == no_replica ? "none" : fmt::format("r{}", replica);
}

std::string format_argument(const model::ParameterDescription& parameter, uint64_t value) {
  if (parameter.type_name == "Root" || parameter.type_name == "Nonce" || parameter.type_name == "Reference")
    return fmt::format("{:#x}", value);
  if (parameter.type_name.ends_with("Replica")) return format_replica(value);
  if (parameter.type_name != "ReplicaSet") return model::format_value(value, parameter.member_names);
  std::vector<std::string> names;
  for (; value != 0; value &= value - 1) names.push_back(format_replica(std::countr_zero(value)));
  return fmt::format("{{{}}}", fmt::join(names, ","));
}

}  // namespace

std::string format_step_name(Step step) {
  const model::RuleDescription* rule = model::find_rule(step);
  return rule != nullptr ? std::string(rule->name) : fmt::format("step_{}", static_cast<int>(step));
}

Step parse_step_name(std::string_view name) {
  std::vector<std::string_view> names;
  for (uint8_t value = 0; model::find_rule(Step{value}) != nullptr; ++value) {
    names.push_back(model::find_rule(Step{value})->name);
    if (names.back() == name) return Step{value};
  }
  throw_error(ErrorCode::invalid_argument, "{} is not a step; the steps are {}", quote_text(name),
              fmt::join(names, ", "));
}

std::string get_argument_name(Step step, size_t index) {
  const model::RuleDescription* rule = model::find_rule(step);
  if (rule == nullptr || index >= rule->parameters.size()) return fmt::format("argument_{}", index);
  return std::string(rule->parameters[index].name);
}

std::string format_role(Role role) {
  return model::format_value(static_cast<uint64_t>(role), {"follower", "candidate", "leader"});
}

std::string format_step(const TraceEvent& event) {
  const model::RuleDescription* rule = model::find_rule(event.step);
  std::vector<std::string> arguments;
  for (size_t index = 0; index < std::min<size_t>(event.argument_count, max_event_argument_count); ++index) {
    if (rule == nullptr || index >= rule->parameters.size()) {
      arguments.push_back(std::to_string(event.arguments[index]));
      continue;
    }
    const model::ParameterDescription& parameter = rule->parameters[index];
    arguments.push_back(
        fmt::format("{}={}", parameter.name, format_argument(parameter, event.arguments[index])));
  }
  return fmt::format("{}({})", format_step_name(event.step), fmt::join(arguments, ", "));
}

std::string format_state_summary(const StateSummary& state) {
  return fmt::format("{} term={} vote={} last={} durable={} commit={}", format_role(state.role), state.term,
                     format_replica(state.vote), state.last_index, state.durable_index, state.commit_index);
}

std::string format_stamp(const Stamp& stamp) {
  return fmt::format("{:016x}:{}", stamp.incarnation, stamp.sequence);
}

std::string format_event(const TraceEvent& event) {
  const Cause& cause = event.cause;
  const std::string cause_text =
      cause.sender == no_replica ? "" : fmt::format(" from r{} {}", cause.sender, format_stamp(cause.stamp));
  return fmt::format("{} {}{} -> {}", format_stamp(event.stamp), format_step(event), cause_text,
                     format_state_summary(event.state));
}

std::string format_failure(const model::ConditionFailure& failure) {
  std::string text = failure.what();
  for (const std::string& observation : failure.observations) text += "\n    " + observation;
  return text;
}

}  // namespace lemark
