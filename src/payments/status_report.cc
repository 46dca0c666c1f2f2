#include "payments/status_report.h"

#include "common/text.h"
#include "crypto/random_text.h"
#include "payments/text_output.h"
#include "receipt/amount.h"

namespace lemark {
namespace {

constexpr std::string_view replay_information =
    "<AddtlInf>Replay: the status of an earlier submission. This one moved no money</AddtlInf>";

// The limit of the type Max105Text. A reason is ASCII.
constexpr size_t max_information_length = 105;

// The transfers of a frame have the same time. The result is valid until the next call.
std::string_view format_ledger_time(Timestamp time) {
  thread_local std::pair<Timestamp, std::string> last{0, format_timestamp(0)};
  if (time != last.first) last = {time, format_timestamp(time)};
  return last.second;
}

struct ReportFields : StatusFields {
  bool is_replay = false;
  bool is_open = false;
  std::string transaction_id;
  std::string_view ledger_time;
};

// The elements are in the order of the schema's PaymentTransaction110.
void append_transaction_status(std::string& output, const PaymentInstruction& instruction,
                               const ReportFields& fields, std::string_view amount) {
  const MessageIdentifiers& identifiers = instruction.identifiers;
  output += "<TxInfAndSts><OrgnlGrpInf>";
  append_xml_element(output, "OrgnlMsgId",
                     identifiers.message_id.empty() ? "NOTPROVIDED" : identifiers.message_id);
  append_xml_element(output, "OrgnlMsgNmId", identifiers.message_name);
  output += "</OrgnlGrpInf>";
  append_xml_element(output, "OrgnlInstrId", identifiers.instruction_id);
  append_xml_element(output, "OrgnlEndToEndId", identifiers.end_to_end_id);
  append_xml_element(output, "OrgnlTxId", identifiers.transaction_id);
  append_xml_element(output, "OrgnlUETR", identifiers.uetr);
  if (fields.is_open) {
    output += fmt::format("<TxSts>PDNG</TxSts><StsRsnInf>{}<AddtlInf>{}</AddtlInf></StsRsnInf>",
                          fields.is_replay ? replay_information : "", fields.reason);
  } else if (fields.reason_code.empty()) {
    output += "<TxSts>ACSC</TxSts>";
    if (fields.is_replay) output += fmt::format("<StsRsnInf>{}</StsRsnInf>", replay_information);
    output.append("<FctvIntrBkSttlmDt><DtTm>")
        .append(fields.ledger_time)
        .append("</DtTm></FctvIntrBkSttlmDt>");
  } else {
    output += fmt::format("<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{}</Cd></Rsn>{}", fields.reason_code,
                          fields.is_replay ? replay_information : "");
    for (size_t offset = 0; offset < fields.reason.size(); offset += max_information_length)
      append_xml_element(output, "AddtlInf", fields.reason.substr(offset, max_information_length));
    output += "</StsRsnInf>";
  }
  append_xml_element(output, "ClrSysRef", fields.transaction_id);
  output +=
      fmt::format("<OrgnlTxRef><IntrBkSttlmAmt Ccy=\"{}\">{}</IntrBkSttlmAmt></OrgnlTxRef></TxInfAndSts>\n",
                  instruction.transfer.currency, amount);
}

}  // namespace

StatusFields describe_status(const InstructionAnswer& answer) {
  if (!answer.receipt) return {answer.is_expired ? "expired" : "rejected", answer.reason_code, answer.reason};
  const ExecutionResult result = answer.receipt->get_transfer().result;
  LEMARK_CHECK((result.outcome == Outcome::queued) == answer.payment_state.has_value(),
               "payment_state does not match the outcome of entry {}", answer.receipt->get_index());
  if (answer.payment_state) return {"open", "", "waits in the queue, not settled"};
  if (result.outcome == Outcome::settled) return {"settled"};
  StatusFields fields{"rejected", get_reason_code(result.outcome),
                      std::string(describe_outcome(result.outcome))};
  if (result.outcome == Outcome::duplicate) {
    fields.reason += result.detail == 0
                         ? ": an unpaid ISO 20022 transaction holds the reference"
                         : fmt::format(": the original, with other content, is at index {}", result.detail);
  }
  return fields;
}

void StatusReportWriter::append_header(std::string& output, Timestamp report_time) const {
  if (format_ == PaymentFormat::csv) {
    append_csv_row(output, {"reference", "status", "reason_code", "reason", "transaction_id", "ledger_time",
                            "debtor_account", "creditor_account", "amount", "currency", "is_replay"});
    return;
  }
  output += fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10\"><FIToFIPmtStsRpt>\n"
      "<GrpHdr><MsgId>{}</MsgId><CreDtTm>{}</CreDtTm></GrpHdr>\n",
      generate_random_hex(16), format_timestamp(report_time));
}

void StatusReportWriter::append_status(std::string& output, const PaymentInstruction& instruction,
                                       const InstructionAnswer& answer) const {
  const TransferRequest& transfer = instruction.transfer;
  ReportFields fields{describe_status(answer), answer.is_replay, answer.payment_state.has_value()};
  if (answer.receipt) {
    const Leaf leaf = answer.receipt->get_leaf();
    fields.transaction_id = format_transaction_id(leaf.id);
    fields.ledger_time = format_ledger_time(leaf.ledger_time);
  }
  const std::string amount =
      format_amount(transfer.amount_minor, configuration_.find_currency(transfer.currency)->minor_digits);
  if (format_ == PaymentFormat::iso20022) {
    append_transaction_status(output, instruction, fields, amount);
    return;
  }
  append_csv_row(output,
                 {transfer.reference, fields.status, fields.reason_code, fields.reason, fields.transaction_id,
                  fields.ledger_time, transfer.debtor_account, transfer.creditor_account, amount,
                  transfer.currency, fields.is_replay ? "true" : "false"});
}

void StatusReportWriter::append_footer(std::string& output) const {
  if (format_ == PaymentFormat::iso20022) output += "</FIToFIPmtStsRpt></Document>\n";
}

}  // namespace lemark
