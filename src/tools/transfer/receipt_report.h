#pragma once

#include <filesystem>

#include "client/types.h"
#include "presentation/formats.h"

namespace lemark {

// The fields of describe_leaf, and the checkpoint and co-signers of `certificate`.
Json describe_receipt(const Configuration& configuration, const Leaf& leaf,
                      const CommitCertificate& certificate);
// Also saves the receipt to `output_path`, unless that is empty.
Json save_and_describe_receipt(const Receipt& receipt, const std::filesystem::path& output_path);
// A receipt shows only that a payment was queued. This sets the state that `answer` has read.
void add_payment_state(const TransferAnswer& answer, Json& report);
// One line for a result of describe_leaf, such as "SETTLED: 12.50 EUR from bank01 to bank02".
std::string format_headline(const Json& report);
// Prints the result of either function. The text form starts with SETTLED, REJECTED, OPEN or APPLIED.
void print_receipt_report(const Json& report, bool use_json);

}  // namespace lemark
