#pragma once

// The rules of spec/lemark.m. The build generates these functions and model/state.h.
//
// A rule's local part uses only the acting replica's state, and its global part only the history.
// `arguments` must be in the ranges that find_rule gives. A false condition throws ConditionFailure.

#include "model/state.h"
#include "trace/steps.h"

namespace lemark::model {

// Returns nullptr if `step` is not a value of Step.
const RuleDescription* find_rule(Step step);

void check_local_guard(const LocalState& state, Step step, Value self, const Value* arguments);
void apply_local_effect(LocalState& state, Step step, Value self, const Value* arguments);

// Whether the messages that the step consumes were sent.
bool evaluate_global_guard(const GlobalState& state, Step step, Value self, const Value* arguments);
void check_global_guard(const GlobalState& state, Step step, Value self, const Value* arguments);
// Rebuilds the missing messages as spec/gaps.m permits, and returns whether that explains them all.
bool assume_global_guard(GlobalState& state, Step step, Value self, const Value* arguments);
void apply_global_effect(GlobalState& state, Step step, Value self, const Value* arguments);

}  // namespace lemark::model
