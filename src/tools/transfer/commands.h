#pragma once

#include "tools/common/options.h"

namespace lemark {

// Adds `transfer`, `account open`, `payment`, `balance`, `status`, `receipt get` and `receipt verify`.
void register_transfer_commands(CLI::App& app);

}  // namespace lemark
