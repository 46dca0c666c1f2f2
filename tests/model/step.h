#pragma once

// One step of the bounded model in search_model.h, which the generator writes for each configuration.

#include <cstdio>
#include <cstring>
#include <optional>

#include "search_model.h"

namespace lemark::model {

static_assert(std::has_unique_object_representations_v<State>, "states are hashed and compared as bytes");

struct RuleInstance {
  size_t rule_index = 0;
  Value self = 0;
  Arguments arguments{};
};

// How often each rule fired.
using FiringCounts = std::array<uint64_t, rules.size()>;

struct Counterexample {
  std::string failure;
  std::vector<RuleInstance> steps;  // The last one fails.
};

struct ExplorationResult {
  uint64_t state_count = 0;
  FiringCounts firing_counts{};
  std::optional<Counterexample> counterexample;
};

inline State create_start_state() {
  State state{};
  apply_start_state(state);
  check_invariants(state);
  return state;
}

template <typename Part>
bool is_equal(const Part& left, const Part& right) {
  return std::memcmp(&left, &right, sizeof(Part)) == 0;
}

// The guards are not instantiated per visitor, because compiling them takes longer than most searches.
void visit_arguments(const State& state, size_t rule_index, Value self, auto&& visit) {
  thread_local std::vector<Arguments> enabled;  // One per type of `visit`.
  enabled.clear();
  append_enabled_arguments(state, rule_index, self, enabled);
  for (const Arguments& arguments : enabled) visit(arguments);
}

inline State compute_successor(State state, const RuleInstance& step) {
  apply_rule(state, step.rule_index, step.self, step.arguments);
  return state;
}

inline std::string format_rule_instance(const RuleInstance& step) {
  const RuleDescription& rule = *rules[step.rule_index];
  std::string text = "r" + std::to_string(step.self) + " " + std::string(rule.name);
  for (size_t index = 0; index < rule.parameters.size(); ++index) {
    const ParameterDescription& parameter = rule.parameters[index];
    text +=
        " " + std::string(parameter.name) + "=" + format_value(step.arguments[index], parameter.member_names);
  }
  return text;
}

}  // namespace lemark::model
