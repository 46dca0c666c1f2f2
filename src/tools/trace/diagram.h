#pragma once

#include "validator/report.h"

namespace lemark {

// A self-contained HTML page with each violation's explanation and a space-time diagram of the steps
// before it: one column per replica, Lamport time downward, and an arrow for each consumed message.
std::string format_diagram(const std::vector<Violation>& violations);

}  // namespace lemark
