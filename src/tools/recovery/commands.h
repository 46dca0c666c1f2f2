#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `recovery prepare` and `recovery finish`.
void register_recovery_commands(CLI::App& app);

}  // namespace lemark
