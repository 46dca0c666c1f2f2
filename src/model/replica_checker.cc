#include "model/replica_checker.h"

#include <fmt/format.h>

namespace lemark {
namespace {

constexpr uint64_t pruning_period_steps = 1 << 14;

static_assert(max_event_argument_count == std::tuple_size_v<model::Arguments>);

[[noreturn, gnu::cold, gnu::noinline]] void throw_mismatch(const std::string& condition,
                                                           std::string_view name, uint64_t value,
                                                           std::string_view other_name,
                                                           uint64_t other_value) {
  throw model::ConditionFailure(
      condition, "", {fmt::format("{} = {}", name, value), fmt::format("{} = {}", other_name, other_value)});
}

void check_arguments(const TraceEvent& event) {
  const model::RuleDescription* rule = model::find_rule(event.step);
  if (rule == nullptr) throw model::ConditionFailure("the step is a rule of the specification", "", {});
  if (event.argument_count != rule->parameters.size()) {
    throw_mismatch("the event has its rule's arguments", "argument count", event.argument_count, "expected",
                   rule->parameters.size());
  }
  for (size_t index = 0; index < event.argument_count; ++index) {
    const model::ParameterDescription& parameter = rule->parameters[index];
    if (event.arguments[index] > parameter.maximum) {
      throw_mismatch("an argument is in range", parameter.name, event.arguments[index], "maximum",
                     parameter.maximum);
    }
  }
}

bool is_process_start(const TraceEvent& event) {
  constexpr size_t is_restart_index = 1;
  return event.step == Step::restart || event.step == Step::roll_back_signer ||
         (event.step == Step::lose_signer && event.arguments[is_restart_index] != 0);
}

[[noreturn, gnu::cold, gnu::noinline]] void throw_field_mismatch(std::string_view name,
                                                                 uint64_t reported_value,
                                                                 uint64_t expected_value) {
  throw_mismatch(fmt::format("{} after the step is as the rule sets it", name), "reported", reported_value,
                 "expected", expected_value);
}

void check_field(std::string_view name, uint64_t reported_value, uint64_t expected_value) {
  if (reported_value != expected_value) throw_field_mismatch(name, reported_value, expected_value);
}

}  // namespace

[[gnu::flatten]] void ReplicaChecker::check_event(const TraceEvent& event) {
  check_arguments(event);
  check_stamp(event);
  if (is_state_known_) model::check_local_guard(state_, event.step, replica_, event.arguments.data());
  model::apply_local_effect(state_, event.step, replica_, event.arguments.data());
  check_summary(event.state);
  is_state_known_ = true;
  stamp_ = event.stamp;
  pruning_.count_step(state_, state_.replica.commit_index, pruning_period_steps);
}

void ReplicaChecker::check_guard(const TraceEvent& event) const {
  check_arguments(event);
  if (is_state_known_) model::check_local_guard(state_, event.step, replica_, event.arguments.data());
}

void ReplicaChecker::check_stamp(const TraceEvent& event) const {
  const Stamp& stamp = event.stamp;
  const bool is_new_process = !is_state_known_ || stamp.incarnation != stamp_.incarnation;
  const uint64_t expected_sequence = is_new_process ? 1 : stamp_.sequence + 1;
  if (stamp.sequence != expected_sequence) {
    throw_mismatch("no step is missing or repeated before this one", "sequence", stamp.sequence, "expected",
                   expected_sequence);
  }
  if (is_process_start(event) != is_new_process) {
    throw model::ConditionFailure("a restart is the first step of a process, and only the first", "", {});
  }
  if (!is_new_process && stamp.lamport_time <= stamp_.lamport_time) {
    throw_mismatch("Lamport time increases", "lamport_time", stamp.lamport_time, "previous",
                   stamp_.lamport_time);
  }
  if (event.cause.sender != no_replica && event.cause.sender >= max_replica_count) {
    throw_mismatch("the sender is a replica", "sender", event.cause.sender, "limit", max_replica_count);
  }
}

void ReplicaChecker::check_summary(const StateSummary& summary) const {
  const model::ReplicaState& replica = state_.replica;
  check_field("term", summary.term.get_number(), replica.signer.term);
  check_field("role", static_cast<uint64_t>(summary.role), replica.role);
  check_field("vote", summary.vote, replica.signer.vote);
  check_field("last_index", summary.last_index, replica.last_index);
  check_field("durable_index", summary.durable_index, replica.durable_index);
  check_field("commit_index", summary.commit_index, replica.commit_index);
}

}  // namespace lemark
