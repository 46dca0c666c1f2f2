#pragma once

// The parts of the ledger's answer to a camt.056 (camt.029.001.09) and to a camt.029 (camt.025.001.05).
// `format` is that of the file: `recalls` or `recall_answers`.

#include "payments/instruction.h"

namespace lemark {

void append_recall_report_header(std::string& output, PaymentFormat format, Timestamp report_time);
void append_recall_status(std::string& output, PaymentFormat format, const PaymentInstruction& instruction,
                          const InstructionAnswer& answer);
void append_recall_report_footer(std::string& output, PaymentFormat format);

}  // namespace lemark
