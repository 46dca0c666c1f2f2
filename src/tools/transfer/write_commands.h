#pragma once

#include "tools/common/options.h"

namespace lemark {

void add_transfer_command(CLI::App& parent);
void add_account_open_command(CLI::App& parent);

}  // namespace lemark
