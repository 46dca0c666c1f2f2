#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `list`, `cancel`, `amend` and `resume`.
void add_payment_commands(CLI::App& parent);

}  // namespace lemark
