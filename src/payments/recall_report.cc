#include "payments/recall_report.h"

#include "common/text.h"
#include "crypto/random_text.h"
#include "payments/status_report.h"
#include "payments/text_output.h"

namespace lemark {
namespace {

// The limit of Max105Text, which is below that of Max140Text. A reason is ASCII.
constexpr size_t max_reason_length = 105;

std::string_view get_original_message_id(const MessageIdentifiers& identifiers) {
  return identifiers.message_id.empty() ? "NOTPROVIDED" : std::string_view(identifiers.message_id);
}

// The elements are in the order of the schema's PaymentTransaction102.
void append_cancellation_status(std::string& output, const MessageIdentifiers& identifiers,
                                const InstructionAnswer& answer) {
  const StatusFields status = describe_status(answer);
  output += "<TxInfAndSts>";
  if (answer.receipt)
    append_xml_element(output, "CxlStsId", format_transaction_id(answer.receipt->get_leaf().id));
  output += "<OrgnlGrpInf>";
  append_xml_element(output, "OrgnlMsgId", get_original_message_id(identifiers));
  append_xml_element(output, "OrgnlMsgNmId", identifiers.message_name);
  output += "</OrgnlGrpInf>";
  append_xml_element(output, "OrgnlEndToEndId", identifiers.end_to_end_id);
  append_xml_element(output, "OrgnlTxId", identifiers.transaction_id);
  append_xml_element(output, "OrgnlUETR", identifiers.uetr);
  if (!status.reason_code.empty()) {
    const bool is_listed_code = status.reason_code == "NOOR" || status.reason_code == "ARDT";
    output += "<TxCxlSts>RJCR</TxCxlSts><CxlStsRsnInf><Rsn>";
    append_xml_element(output, is_listed_code ? "Cd" : "Prtry", status.reason_code);
    output += "</Rsn>";
    append_xml_element(output, "AddtlInf", status.reason.substr(0, max_reason_length));
  } else if (answer.receipt.value().get_transfer().fields.operation == Operation::cancel_payment) {
    output +=
        "<TxCxlSts>ACCR</TxCxlSts><CxlStsRsnInf><AddtlInf>CNCL: the payment was open, and is "
        "cancelled</AddtlInf>";
  } else {
    output +=
        "<TxCxlSts>PDCR</TxCxlSts><CxlStsRsnInf><AddtlInf>The payment has settled. Its payee has the "
        "recall</AddtlInf>";
  }
  output += "</CxlStsRsnInf></TxInfAndSts>\n";
}

void append_receipt_details(std::string& output, const MessageIdentifiers& identifiers,
                            const InstructionAnswer& answer) {
  const StatusFields status = describe_status(answer);
  output += "<RctDtls><OrgnlMsgId>";
  append_xml_element(output, "MsgId", get_original_message_id(identifiers));
  append_xml_element(output, "MsgNmId", identifiers.message_name);
  output += "</OrgnlMsgId>";
  if (!identifiers.instruction_id.empty()) {
    output += "<OrgnlPmtId>";
    append_xml_element(output, "TxId", identifiers.instruction_id);
    output += "</OrgnlPmtId>";
  }
  output += "<ReqHdlg>";
  append_xml_element(output, "StsCd", status.reason_code.empty() ? "COMP" : status.reason_code);
  append_xml_element(output, "Desc", status.reason.substr(0, max_reason_length));
  output += "</ReqHdlg></RctDtls>\n";
}

}  // namespace

// The statuses of the transactions differ, so that of the whole message is INFO.
void append_recall_report_header(std::string& output, PaymentFormat format, Timestamp report_time) {
  output += "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:";
  const std::string id = generate_random_hex(16);
  const std::string time = format_timestamp(report_time);
  if (format == PaymentFormat::recall_answers) {
    output += fmt::format(
        "camt.025.001.05\"><Rct>\n<MsgHdr><MsgId>{}</MsgId><CreDtTm>{}</CreDtTm></MsgHdr>\n", id, time);
    return;
  }
  const auto format_agent = [](std::string_view name) {
    return fmt::format("<Agt><FinInstnId><Othr><Id>{}</Id></Othr></FinInstnId></Agt>", name);
  };
  output += fmt::format(
      "camt.029.001.09\"><RsltnOfInvstgtn>\n<Assgnmt><Id>{}</Id><Assgnr>{}</Assgnr><Assgne>{}</Assgne>"
      "<CreDtTm>{}</CreDtTm></Assgnmt><Sts><Conf>INFO</Conf></Sts><CxlDtls>\n",
      id, format_agent("LEMARK"), format_agent("NOTPROVIDED"), time);
}

void append_recall_status(std::string& output, PaymentFormat format, const PaymentInstruction& instruction,
                          const InstructionAnswer& answer) {
  (format == PaymentFormat::recalls ? append_cancellation_status : append_receipt_details)(
      output, instruction.identifiers, answer);
}

void append_recall_report_footer(std::string& output, PaymentFormat format) {
  output +=
      format == PaymentFormat::recalls ? "</CxlDtls></RsltnOfInvstgtn></Document>\n" : "</Rct></Document>\n";
}

}  // namespace lemark
