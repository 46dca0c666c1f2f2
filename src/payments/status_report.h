#pragma once

#include "payments/instruction.h"

namespace lemark {

struct StatusFields {
  std::string_view status;
  std::string_view reason_code;  // Empty if the transfer has settled or is open.
  std::string reason;
};

StatusFields describe_status(const InstructionAnswer& answer);

// Writes the answer to a payment file in parts: pacs.002.001.10 for ISO 20022, and otherwise CSV.
class StatusReportWriter {
 public:
  // `configuration` must outlive the writer.
  StatusReportWriter(PaymentFormat format, const Configuration& configuration)
      : format_(format), configuration_(configuration) {}

  void append_header(std::string& output, Timestamp report_time) const;
  void append_status(std::string& output, const PaymentInstruction& instruction,
                     const InstructionAnswer& answer) const;
  void append_footer(std::string& output) const;

 private:
  PaymentFormat format_;
  const Configuration& configuration_;
};

}  // namespace lemark
