#pragma once

// The exit status of the commands that print a verdict.

#include <nlohmann/json_fwd.hpp>

#include "tools/common/options.h"

namespace lemark {

struct VerdictOptions {
  bool allow_partial = false;
  bool use_current_period = false;
};

// Also documents the exit statuses in the command's help.
void add_verdict_options(CLI::App& command, VerdictOptions& options);
// Ends the command with the exit status of the verdict in `report`, a result of describe_report, unless that
// is 0.
void require_accepted_verdict(const nlohmann::ordered_json& report, const VerdictOptions& options);

}  // namespace lemark
