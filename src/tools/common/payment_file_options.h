#pragma once

#include <CLI/App.hpp>

#include "payments/instruction.h"

namespace lemark {

// Adds the options that say how to read a payment file. `options` must outlive `command`.
void add_payment_file_options(CLI::App& command, PaymentFileOptions& options);

}  // namespace lemark
