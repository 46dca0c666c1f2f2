#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `bench`.
void register_bench_commands(CLI::App& app);

}  // namespace lemark
