#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `get`, `prove` and `verify`.
void add_checkpoint_commands(CLI::App& parent);

}  // namespace lemark
