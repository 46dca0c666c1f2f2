#pragma once

#include "tools/common/options.h"

namespace lemark {

void add_balance_command(CLI::App& parent);
void add_status_command(CLI::App& parent);
void add_receipt_get_command(CLI::App& parent);

}  // namespace lemark
