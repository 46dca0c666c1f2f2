#include "reports/camt_entries.h"

#include <absl/strings/ascii.h>

#include <sstream>

#include "api/reference.h"
#include "client/payment_returns.h"
#include "payload/payload_check.h"
#include "payments/iso20022_schema.h"
#include "payments/payment_payload.h"
#include "payments/text_output.h"
#include "presentation/formats.h"

namespace lemark {
namespace {

// The limits of the schema's types Max34Text and Max140Text.
constexpr size_t max_account_id_size = 34;
constexpr size_t max_remittance_length = 140;

// The payer chooses the payload, so a value is omitted if it would make the statement fail its schema.
void append_identifier(std::string& xml, std::string_view name, std::string_view text) {
  if (count_characters(text) <= max_identifier_length) append_xml_element(xml, name, text);
}

// `transaction` is that of the entry's payload, or nullptr.
std::string format_camt_references(const StatementEntry& entry, const XmlNode* transaction) {
  std::string xml;
  if (transaction != nullptr) {
    append_identifier(xml, "InstrId", transaction->get_text("PmtId/InstrId"));
    append_identifier(xml, "EndToEndId", transaction->get_text("PmtId/EndToEndId"));
  }
  if (const std::string uetr = normalize_reference(entry.fields.reference); is_valid_uetr(uetr)) {
    append_xml_element(xml, "UETR", uetr);
    if (transaction != nullptr) append_identifier(xml, "TxId", transaction->get_text("PmtId/TxId"));
  } else {
    append_identifier(xml, "TxId", entry.fields.reference);
  }
  return xml;
}

// Returns the remittance text and the creditor references, as the content of RmtInf.
std::string format_camt_remittance(const XmlNode& transaction) {
  const XmlNode* remittance = transaction.find_element("RmtInf");
  if (remittance == nullptr) return "";
  std::string unstructured;
  std::string structured;
  remittance->visit_children([&](const XmlNode& child) {
    if (child.name == "Ustrd" && count_characters(child.text) <= max_remittance_length) {
      append_xml_element(unstructured, "Ustrd", child.text);
    }
    std::string reference;
    append_identifier(reference, "Ref", child.get_text("CdtrRefInf/Ref"));
    if (!reference.empty()) structured += fmt::format("<Strd><CdtrRefInf>{}</CdtrRefInf></Strd>", reference);
  });
  return unstructured + structured;
}

// A configuration permits any 8 or 11 letters or digits, but the schema needs upper case and a country code.
std::string format_camt_bic(std::string bic) {
  absl::AsciiStrToUpper(&bic);
  return bic.size() >= 6 && absl::ascii_isupper(bic[4]) && absl::ascii_isupper(bic[5]) ? bic : "";
}

struct EntryDetails {
  std::string references;
  std::string remittance;
  bool is_interbank = false;  // It is known to be a transfer between financial institutions.
};

EntryDetails format_camt_details(const StatementEntry& entry, std::string_view payload_text) {
  const TransferFields& fields = entry.fields;
  const auto is_settlement_account = [](std::string_view name) { return get_account_owner(name) == name; };
  EntryDetails details{format_camt_references(entry, nullptr), "",
                       !has_payload(fields) && is_settlement_account(fields.debtor_account) &&
                           is_settlement_account(fields.creditor_account)};
  if (payload_text.find('<') != std::string_view::npos) {
    // A payload need not be an ISO 20022 message.
    const auto result = capture_error([&] {
      const PaymentPayload payload(payload_text);
      return EntryDetails{format_camt_references(entry, &payload.get_transaction()),
                          format_camt_remittance(payload.get_transaction()),
                          get_message_type(payload.get_message().name) == "pacs.009"};
    });
    if (const auto* payload_details = std::get_if<EntryDetails>(&result)) details = *payload_details;
  }
  if (details.remittance.empty()) append_xml_element(details.remittance, "Ustrd", entry.fields.reference);
  return details;
}

// A returning bank could name any payment in its message, so only the reason is copied from that.
std::string find_return_reason(std::string_view payload) {
  if (!payload.starts_with('<')) return find_payload_reason(payload);
  XmlTree tree;
  std::istringstream input{std::string(payload)};
  FileDiagnostics diagnostics;
  std::string reason;
  describe_failure([&] {
    parse_xml(input, tree, diagnostics);
    const auto elements = tree.get_root().get_descendants();
    const auto element = std::ranges::find(elements, "RtrRsnInf", &XmlNode::name);
    if (element == elements.end()) return;
    validate_reason_code(element->get_text("Rsn/Cd"));
    reason = element->get_text("Rsn/Cd");
  });
  return reason;
}

std::string format_return_information(int64_t payment_index, std::string_view payload,
                                      const SignedTransfer* original) {
  const std::string reason = find_return_reason(payload);
  return fmt::format("<RtrInf>{}<AddtlInf>Return of {}</AddtlInf></RtrInf>",
                     reason.empty() ? "" : fmt::format("<Rsn><Cd>{}</Cd></Rsn>", reason),
                     original != nullptr
                         ? "transaction " + format_transaction_id(original->receipt.get_leaf().id)
                         : fmt::format("the entry at index {}", payment_index));
}

std::string format_camt_agent(const Configuration& configuration, std::string_view element_name,
                              std::string_view account) {
  const std::string_view owner = get_account_owner(account);
  const MemberRecord* member = configuration.find_member(owner);
  std::string xml = fmt::format("<{}><FinInstnId>", element_name);
  if (member != nullptr) append_xml_element(xml, "BICFI", format_camt_bic(member->bic));
  append_xml_element(xml, "Nm", owner);
  return xml + fmt::format("</FinInstnId></{}>", element_name);
}

}  // namespace

// A name that is too long for Id is identified by its digest. Nm always has the whole name.
std::string format_camt_account(std::string_view element_name, std::string_view account,
                                std::string_view currency) {
  std::string xml = fmt::format("<{}><Id><Othr>", element_name);
  append_xml_element(xml, "Id",
                     account.size() <= max_account_id_size
                         ? std::string(account)
                         : to_hex(compute_sha256({to_byte_view(account)})).substr(0, max_account_id_size));
  xml += "</Othr></Id>";
  append_xml_element(xml, "Ccy", currency);
  append_xml_element(xml, "Nm", account);
  return xml + fmt::format("</{}>", element_name);
}

std::string CamtEntryFormatter::format_original_references(const SignedTransfer& original) const {
  const Leaf leaf = original.receipt.get_leaf();
  const bool has_mismatch =
      !check_payload(entry_configurations_, configuration_, leaf, original.payload).mismatch.empty();
  return format_camt_details({.fields = std::get<TransferBody>(leaf.body).fields},
                             has_mismatch ? "" : to_string_view(original.payload))
      .references;
}

// The elements are in the order of the schema's ReportEntry10 and EntryTransaction10.
CamtEntry CamtEntryFormatter::format_entry(const StatementEntry& entry, std::string_view payload,
                                           const SignedTransfer* original) const {
  const TransferFields& fields = entry.fields;
  const PayloadCheck check =
      check_payload(entry_configurations_, configuration_, *entry.leaf, to_byte_view(payload));
  const bool is_return = fields.operation == Operation::return_payment;
  EntryDetails details = format_camt_details(entry, check.mismatch.empty() && !is_return ? payload : "");
  std::string return_information;
  if (is_return) {
    const int64_t payment_index = std::get<TransferBody>(entry.leaf->body).result.detail;
    details.references = original != nullptr ? format_original_references(*original) : "";
    details.references += fmt::format("<Prtry><Tp>payment_index</Tp><Ref>{}</Ref></Prtry>", payment_index);
    return_information = format_return_information(payment_index, payload, original);
  }
  const std::string ledger_time = format_timestamp(entry.ledger_time);
  std::string xml = fmt::format(
      "<Ntry><NtryRef>{}</NtryRef><Amt Ccy=\"{}\">{}</Amt><CdtDbtInd>{}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>"
      "<BookgDt><DtTm>{}</DtTm></BookgDt><ValDt><Dt>{:.10}</Dt></ValDt>"
      "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>{}</Cd><SubFmlyCd>{}</SubFmlyCd></Fmly></Domn></BkTxCd>"
      "<NtryDtls><TxDtls><Refs><AcctSvcrRef>{}</AcctSvcrRef>{}</Refs><RltdPties>{}{}</"
      "RltdPties><RltdAgts>{}{}</RltdAgts><RmtInf>{}</RmtInf>{}"
      "</TxDtls></NtryDtls></Ntry>\n",
      entry.sequence, fields.currency,
      format_amount(fields.amount_minor, get_minor_digits(configuration_, fields.currency)),
      entry.is_credit ? "CRDT" : "DBIT", ledger_time, ledger_time,
      // A return is in the family of its original.
      entry.is_credit != is_return ? "RCDT" : "ICDT",
      is_return              ? "RRTN"
      : details.is_interbank ? "FICT"
                             : "OTHR",
      format_transaction_id(entry.id), details.references,
      format_camt_account("DbtrAcct", fields.debtor_account, ""),
      format_camt_account("CdtrAcct", fields.creditor_account, ""),
      format_camt_agent(configuration_, "DbtrAgt", fields.debtor_account),
      format_camt_agent(configuration_, "CdtrAgt", fields.creditor_account), details.remittance,
      return_information);
  return {std::move(xml), check.mismatch};
}

}  // namespace lemark
