#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `cluster up`, `status`, `down`, `start` and `stop`.
void register_cluster_commands(CLI::App& app);

}  // namespace lemark
