#include "tools/statement/statement_reports.h"

#include <regex>

#include "tools/common/formats.h"
#include "tools/payments/text_output.h"

namespace lemark {
namespace {

// The limits of the schema's types Max34Text and Max35Text.
constexpr size_t max_account_id_size = 34;
constexpr size_t max_identifier_size = 35;
constexpr size_t uetr_size = 36;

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

std::string format_camt_references(const StatementEntry& entry) {
  static const std::regex uetr_pattern("[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}");
  const std::string reference(entry.fields.reference);
  std::string xml = "<Refs>";
  append_xml_element(xml, "AcctSvcrRef", format_transaction_id(entry.id));
  if (reference.size() == uetr_size && std::regex_match(reference, uetr_pattern))
    append_xml_element(xml, "UETR", reference);
  if (reference.size() <= max_identifier_size) append_xml_element(xml, "TxId", reference);
  return xml + "</Refs>";
}

}  // namespace

StatementReports::StatementReports(const std::filesystem::path& camt_path,
                                   const std::filesystem::path& csv_path, Configuration configuration,
                                   const BalanceEntry& opening, const BalanceEntry& closing)
    : configuration_(std::move(configuration)),
      currency_{closing.currency, get_minor_digits(configuration_, closing.currency)} {
  if (!camt_path.empty()) camt_file_.emplace(camt_path).write_text(format_camt_header(opening, closing));
  if (csv_path.empty()) return;
  std::string row;
  append_csv_row(row, {"sequence", "ledger_time", "transaction_id", "member", "reference", "debtor_account",
                       "creditor_account", "amount", "currency", "balance"});
  csv_file_.emplace(csv_path).write_text(row);
}

void StatementReports::write_entry(const StatementEntry& entry) {
  if (camt_file_) camt_file_->write_text(format_camt_entry(entry));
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

std::string StatementReports::format_signed_amount(int64_t amount_minor) const {
  return format_amount(amount_minor, currency_.minor_digits);
}

std::string StatementReports::format_camt_header(const BalanceEntry& opening,
                                                 const BalanceEntry& closing) const {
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
      "<Stmt><Id>{0}</Id><CreDtTm>{1}</CreDtTm><FrToDt><FrDtTm>{2}</FrDtTm><ToDtTm>{1}</ToDtTm></"
      "FrToDt>\n{3}\n{4}{5}",
      format_transaction_id(closing.id), format_timestamp(closing.ledger_time),
      format_timestamp(opening.ledger_time), format_camt_account("Acct", closing.account, currency_.code),
      format_balance("OPBD", opening), format_balance("CLBD", closing));
}

std::string StatementReports::format_camt_agent(std::string_view element_name,
                                                std::string_view account) const {
  const std::string_view owner = get_account_owner(account);
  const MemberRecord* member = configuration_.find_member(owner);
  std::string xml = fmt::format("<{}><FinInstnId>", element_name);
  if (member != nullptr) append_xml_element(xml, "BICFI", member->bic);
  append_xml_element(xml, "Nm", owner);
  return xml + fmt::format("</FinInstnId></{}>", element_name);
}

// The elements are in the order of the schema's ReportEntry10 and EntryTransaction10.
std::string StatementReports::format_camt_entry(const StatementEntry& entry) const {
  const TransferFields& fields = entry.fields;
  std::string remittance;
  append_xml_element(remittance, "Ustrd", fields.reference);
  return fmt::format(
      "<Ntry><NtryRef>{}</NtryRef><Amt Ccy=\"{}\">{}</Amt><CdtDbtInd>{}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>"
      "<BookgDt><DtTm>{}</DtTm></BookgDt>"
      "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>{}</Cd><SubFmlyCd>FICT</SubFmlyCd></Fmly></Domn></BkTxCd>"
      "<NtryDtls><TxDtls>{}<RltdPties>{}{}</RltdPties><RltdAgts>{}{}</RltdAgts><RmtInf>{}</RmtInf></TxDtls></"
      "NtryDtls></Ntry>\n",
      entry.sequence, currency_.code, format_signed_amount(static_cast<int64_t>(fields.amount_minor)),
      entry.is_credit ? "CRDT" : "DBIT", format_timestamp(entry.ledger_time),
      entry.is_credit ? "RCDT" : "ICDT", format_camt_references(entry),
      format_camt_account("DbtrAcct", fields.debtor_account, ""),
      format_camt_account("CdtrAcct", fields.creditor_account, ""),
      format_camt_agent("DbtrAgt", fields.debtor_account),
      format_camt_agent("CdtrAgt", fields.creditor_account), remittance);
}

}  // namespace lemark
