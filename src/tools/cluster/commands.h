#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `cluster up`, `status`, `down`, `start`, `stop` and `replace`.
void register_cluster_commands(CLI::App& app);

}  // namespace lemark
