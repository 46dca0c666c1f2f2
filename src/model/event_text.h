#pragma once

// Events as people read them, with the names that the specification gives.

#include <string>

#include "model/runtime.h"
#include "trace/event.h"

namespace lemark {

std::string format_step_name(Step step);
// Throws Error(invalid_argument), which lists the names.
Step parse_step_name(std::string_view name);
std::string get_argument_name(Step step, size_t index);
std::string format_role(Role role);
// For example "advance_commit(term=2, index=40, root=00c1..., signers={r0,r2})".
std::string format_step(const TraceEvent& event);
std::string format_state_summary(const StateSummary& state);
// The incarnation in hexadecimal, a colon, and the sequence number.
std::string format_stamp(const Stamp& stamp);
// One line with the stamp, the step, its cause and the state after it.
std::string format_event(const TraceEvent& event);
// The failed condition, and then one indented line per value.
std::string format_failure(const model::ConditionFailure& failure);

}  // namespace lemark
