#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `trace validate|dump|acknowledge` and `validator run|status`.
void register_trace_commands(CLI::App& app);

void add_trace_validate_command(CLI::App& parent);
void add_trace_dump_command(CLI::App& parent);
void add_validator_commands(CLI::App& parent);

}  // namespace lemark
