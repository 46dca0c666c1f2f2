#pragma once

#include <istream>

#include "payments/instruction.h"
#include "receipt/configuration_history.h"

namespace lemark {

struct PaymentFileSummary {
  PaymentFormat format = PaymentFormat::csv;
  std::vector<std::string> warnings;
};

// Reads a pacs.008, pacs.009 or CSV file, recognised by its content, from the seekable stream `input`.
// Passes the instructions to `handler` in file order. The caller must send none of them before this
// function returns: it throws Error(invalid_argument), with one line per error, if any part of the
// file is malformed or ambiguous.
PaymentFileSummary read_payment_file(std::istream& input, const Configuration& configuration,
                                     const PaymentFileOptions& options, InstructionHandler handler);

}  // namespace lemark
