#pragma once

#include "tools/bench/measurements.h"
#include "tools/bench/member_pool.h"
#include "tools/bench/validator_monitor.h"

namespace lemark {

// The field `failures` has one message for each kind of failure that occurred.
Json build_report(const BenchOptions& options, const MemberPool& members, const Measurements& measurements,
                  const ValidatorSummary& validator, const Json& stages);
void print_report(const Json& report, bool use_json);

}  // namespace lemark
