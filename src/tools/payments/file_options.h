#pragma once

#include <CLI/App.hpp>

#include "tools/payments/instruction.h"

namespace lemark {

// Adds the options that say how to read a payment file. `options` must outlive `command`.
void add_payment_file_options(CLI::App& command, PaymentFileOptions& options);

// The latest created_at that a file may have now. It allows for clock skew.
Timestamp get_max_created_at();

}  // namespace lemark
