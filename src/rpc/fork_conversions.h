#pragma once

#include "api/fork_report.h"
#include "rpc/conversions.h"

namespace lemark {

v1::ForkReport to_proto(const ForkReport& report);
// Throws Error(invalid_argument).
ForkReport from_proto(const v1::ForkReport& message);

}  // namespace lemark
