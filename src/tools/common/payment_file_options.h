#pragma once

#include <CLI/App.hpp>

#include "payments/instruction.h"
#include "presentation/queue_options.h"

namespace lemark {

// Adds the options that say how to read a payment file. `options` must outlive `command`.
void add_payment_file_options(CLI::App& command, PaymentFileOptions& options);
// Adds --mode, --priority and --expires-at.
void add_queue_options(CLI::App& command, QueueOptions& options);

}  // namespace lemark
