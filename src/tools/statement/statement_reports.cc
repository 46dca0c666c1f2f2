#include "tools/statement/statement_reports.h"

#include <absl/strings/ascii.h>

#include "api/reference.h"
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

// The payer chooses the payload, so a value is omitted if it would make the statement fail its schema.
void append_identifier(std::string& xml, std::string_view name, std::string_view text) {
  if (count_characters(text) <= max_identifier_length) append_xml_element(xml, name, text);
}

// `transaction` is that of the entry's payload, or nullptr. The ledger reference stands in for a UETR or TxId
// that it lacks.
std::string format_camt_references(const StatementEntry& entry, const XmlNode* transaction) {
  const auto get_identifier = [transaction](std::string_view path) {
    return transaction != nullptr ? std::string(transaction->get_text(path)) : "";
  };
  std::string uetr = normalize_reference(get_identifier("PmtId/UETR"));
  std::string transaction_id = get_identifier("PmtId/TxId");
  if (const std::string reference = normalize_reference(entry.fields.reference); !is_valid_uetr(reference)) {
    if (transaction_id.empty()) transaction_id = entry.fields.reference;
  } else if (!is_valid_uetr(uetr)) {
    uetr = reference;
  }
  std::string xml = "<Refs>";
  append_xml_element(xml, "AcctSvcrRef", format_transaction_id(entry.id));
  append_identifier(xml, "InstrId", get_identifier("PmtId/InstrId"));
  append_identifier(xml, "EndToEndId", get_identifier("PmtId/EndToEndId"));
  if (is_valid_uetr(uetr)) append_xml_element(xml, "UETR", uetr);
  append_identifier(xml, "TxId", transaction_id);
  return xml + "</Refs>";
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

}  // namespace

void StatementSummary::add_entry(const StatementEntry& entry) {
  Total& total = entry.is_credit ? credits : debits;
  ++total.entry_count;
  total.amount_minor += entry.fields.amount_minor;
  if (has_payload(entry.fields)) payload_indexes.push_back(entry.id.index);
}

ReportFiles::ReportFiles(const std::filesystem::path& camt_path, const std::filesystem::path& csv_path) {
  if (!camt_path.empty()) camt.emplace(camt_path);
  if (!csv_path.empty()) csv.emplace(csv_path);
}

StatementReports::StatementReports(ReportFiles& files, const ConfigurationHistory& history,
                                   const BalanceEntry& opening, const BalanceEntry& closing,
                                   StatementSummary summary, Client* client)
    : history_(history),
      currency_{closing.currency, get_minor_digits(configuration_, closing.currency)},
      camt_file_(files.camt),
      csv_file_(files.csv) {
  if (camt_file_) {
    camt_file_->write_text(format_camt_header(opening, closing, TimeResets(history)) +
                           format_camt_totals(summary));
    if (client != nullptr) payload_reader_.emplace(*client, std::move(summary.payload_indexes));
  }
  if (!csv_file_) return;
  std::string row;
  append_csv_row(row, {"sequence", "ledger_time", "transaction_id", "member", "reference", "debtor_account",
                       "creditor_account", "amount", "currency", "balance"});
  csv_file_->write_text(row);
}

void StatementReports::write_entry(const StatementEntry& entry) {
  if (camt_file_) {
    const std::optional<std::string> stored_payload =
        payload_reader_ && has_payload(entry.fields) ? payload_reader_->read_next_payload() : "";
    if (!stored_payload) {
      fmt::print(stderr, "warning: the camt.053 omits the details of transaction {}, whose payload is lost\n",
                 format_transaction_id(entry.id));
    }
    const std::string payload = stored_payload.value_or("");
    if (!payload.empty() && compute_sha256({to_byte_view(payload)}) != entry.fields.payload_digest) {
      throw_error(ErrorCode::unavailable, "a disaster recovery has replaced transaction {}; export again",
                  format_transaction_id(entry.id));
    }
    const PayloadCheck check =
        check_payload(entry_configurations_, configuration_, *entry.leaf, to_byte_view(payload));
    if (!check.mismatch.empty()) {
      fmt::print(stderr, "warning: the camt.053 omits the details of transaction {}, because {}\n",
                 format_transaction_id(entry.id), check.mismatch);
    }
    camt_file_->write_text(format_camt_entry(entry, check.mismatch.empty() ? payload : ""));
  }
  if (!csv_file_) return;
  const TransferFields& fields = entry.fields;
  const auto amount_minor = static_cast<int64_t>(fields.amount_minor);
  std::string row;
  append_csv_row(
      row, {std::to_string(entry.sequence), format_timestamp(entry.ledger_time),
            format_transaction_id(entry.id), fields.member, fields.reference, fields.debtor_account,
            fields.creditor_account, format_signed_amount(entry.is_credit ? amount_minor : -amount_minor),
            currency_.code, format_signed_amount(entry.balance_minor)});
  csv_file_->write_text(row);
}

void StatementReports::finish_reports() {
  if (camt_file_) {
    camt_file_->write_text("</Stmt></BkToCstmrStmt></Document>\n");
    camt_file_->publish_file();
  }
  if (csv_file_) csv_file_->publish_file();
}

std::string StatementReports::format_signed_amount(__int128 amount_minor) const {
  return format_amount(amount_minor, currency_.minor_digits);
}

std::string StatementReports::format_camt_header(const BalanceEntry& opening, const BalanceEntry& closing,
                                                 const TimeResets& resets) const {
  const Timestamp end_time = resets.get_corrected_time(closing.id.index, closing.ledger_time);
  // A statement file can omit the link of a reset between its balances.
  const Timestamp start_time =
      std::min(resets.get_corrected_time(opening.id.index, opening.ledger_time), end_time);
  const auto format_balance = [this](std::string_view type_code, const BalanceEntry& balance) {
    const bool is_negative = balance.balance_minor < 0;
    return fmt::format(
        "<Bal><Tp><CdOrPrtry><Cd>{}</Cd></CdOrPrtry></Tp><Amt Ccy=\"{}\">{}</Amt><CdtDbtInd>{}</CdtDbtInd>"
        "<Dt><DtTm>{}</DtTm></Dt></Bal>\n",
        type_code, currency_.code, format_signed_amount(balance.balance_minor).substr(is_negative ? 1 : 0),
        is_negative ? "DBIT" : "CRDT", format_timestamp(balance.ledger_time));
  };
  return fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08\"><BkToCstmrStmt>\n"
      "<GrpHdr><MsgId>{0}</MsgId><CreDtTm>{1}</CreDtTm></GrpHdr>\n"
      "<Stmt><Id>{0}</Id><ElctrncSeqNb>{6}</ElctrncSeqNb><CreDtTm>{1}</CreDtTm>"
      "<FrToDt><FrDtTm>{2}</FrDtTm><ToDtTm>{1}</ToDtTm></FrToDt>\n{3}\n{4}{5}",
      format_transaction_id(closing.id), format_timestamp(end_time), format_timestamp(start_time),
      format_camt_account("Acct", closing.account, currency_.code), format_balance("OPBD", opening),
      format_balance("CLBD", closing), closing.id.index);
}

std::string StatementReports::format_camt_agent(std::string_view element_name,
                                                std::string_view account) const {
  const std::string_view owner = get_account_owner(account);
  const MemberRecord* member = configuration_.find_member(owner);
  std::string xml = fmt::format("<{}><FinInstnId>", element_name);
  if (member != nullptr) append_xml_element(xml, "BICFI", format_camt_bic(member->bic));
  append_xml_element(xml, "Nm", owner);
  return xml + fmt::format("</FinInstnId></{}>", element_name);
}

std::string StatementReports::format_camt_totals(const StatementSummary& summary) const {
  const auto format_total = [this](uint64_t entry_count, __int128 amount_minor) {
    return fmt::format("<NbOfNtries>{}</NbOfNtries><Sum>{}</Sum>", entry_count,
                       format_signed_amount(amount_minor));
  };
  const StatementSummary::Total& credits = summary.credits;
  const StatementSummary::Total& debits = summary.debits;
  const __int128 net_minor = credits.amount_minor - debits.amount_minor;
  return fmt::format(
      "<TxsSummry><TtlNtries>{}<TtlNetNtry><Amt>{}</Amt><CdtDbtInd>{}</CdtDbtInd></TtlNetNtry></TtlNtries>"
      "<TtlCdtNtries>{}</TtlCdtNtries><TtlDbtNtries>{}</TtlDbtNtries></TxsSummry>\n",
      format_total(credits.entry_count + debits.entry_count, credits.amount_minor + debits.amount_minor),
      format_signed_amount(net_minor < 0 ? -net_minor : net_minor), net_minor < 0 ? "DBIT" : "CRDT",
      format_total(credits.entry_count, credits.amount_minor),
      format_total(debits.entry_count, debits.amount_minor));
}

// The elements are in the order of the schema's ReportEntry10 and EntryTransaction10.
std::string StatementReports::format_camt_entry(const StatementEntry& entry, std::string_view payload) const {
  const TransferFields& fields = entry.fields;
  const EntryDetails details = format_camt_details(entry, payload);
  const std::string ledger_time = format_timestamp(entry.ledger_time);
  std::string ledger_reference;
  append_xml_element(ledger_reference, "AddtlTxInf", fields.reference);
  return fmt::format(
      "<Ntry><NtryRef>{}</NtryRef><Amt Ccy=\"{}\">{}</Amt><CdtDbtInd>{}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>"
      "<BookgDt><DtTm>{}</DtTm></BookgDt><ValDt><Dt>{:.10}</Dt></ValDt>"
      "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>{}</Cd><SubFmlyCd>{}</SubFmlyCd></Fmly></Domn></BkTxCd>"
      "<NtryDtls><TxDtls>{}<RltdPties>{}{}</RltdPties><RltdAgts>{}{}</RltdAgts><RmtInf>{}</RmtInf>{}"
      "</TxDtls></NtryDtls></Ntry>\n",
      entry.sequence, currency_.code, format_signed_amount(static_cast<int64_t>(fields.amount_minor)),
      entry.is_credit ? "CRDT" : "DBIT", ledger_time, ledger_time, entry.is_credit ? "RCDT" : "ICDT",
      details.is_interbank ? "FICT" : "OTHR", details.references,
      format_camt_account("DbtrAcct", fields.debtor_account, ""),
      format_camt_account("CdtrAcct", fields.creditor_account, ""),
      format_camt_agent("DbtrAgt", fields.debtor_account),
      format_camt_agent("CdtrAgt", fields.creditor_account), details.remittance, ledger_reference);
}

}  // namespace lemark
