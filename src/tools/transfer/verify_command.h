#pragma once

#include "tools/common/options.h"

namespace lemark {

void add_receipt_verify_command(CLI::App& parent);

}  // namespace lemark
