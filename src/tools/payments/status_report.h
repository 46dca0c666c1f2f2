#pragma once

#include "tools/payments/instruction.h"

namespace lemark {

// Writes the answer to a payment file in parts: pacs.002.001.10 for ISO 20022, and otherwise CSV.
class StatusReportWriter {
 public:
  // `configuration` must outlive the writer.
  StatusReportWriter(PaymentFormat format, const Configuration& configuration)
      : format_(format), configuration_(configuration) {}

  void append_header(std::string& output, Timestamp report_time) const;
  // `leaf` is the transfer's ledger entry, or nothing if the transfer has expired.
  void append_status(std::string& output, const PaymentInstruction& instruction,
                     const std::optional<Leaf>& leaf) const;
  void append_footer(std::string& output) const;

 private:
  PaymentFormat format_;
  const Configuration& configuration_;
};

}  // namespace lemark
