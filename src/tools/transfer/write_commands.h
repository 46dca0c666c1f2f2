#pragma once

#include "client/types.h"
#include "tools/common/options.h"

namespace lemark {

// Saves the receipt and prints the result. Throws CLI::RuntimeError with any exit status other than 0.
void report_submission(const TransferRequest& request, const TransferAnswer& answer,
                       const std::filesystem::path& receipt_path, bool use_json);

void add_transfer_command(CLI::App& parent);
void add_account_open_command(CLI::App& parent);

}  // namespace lemark
