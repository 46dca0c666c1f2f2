#include "tools/statement/statement_reports.h"

#include "payments/text_output.h"
#include "presentation/formats.h"

namespace lemark {

ReportFiles::ReportFiles(const std::filesystem::path& camt_path, const std::filesystem::path& csv_path) {
  if (!camt_path.empty()) camt.emplace(camt_path);
  if (!csv_path.empty()) csv.emplace(csv_path);
}

StatementReports::StatementReports(ReportFiles& files, const ConfigurationHistory& history,
                                   const BalanceEntry& opening, const BalanceEntry& closing,
                                   const StatementSummary& summary, Client* client)
    : history_(history),
      currency_{closing.currency, get_minor_digits(history.get_latest(), closing.currency)},
      camt_file_(files.camt),
      csv_file_(files.csv) {
  if (camt_file_) {
    camt_formatter_.emplace(history_, opening, closing, summary, client);
    camt_file_->write_text(camt_formatter_->get_header());
  }
  if (!csv_file_) return;
  std::string row;
  append_csv_row(row, {"sequence", "ledger_time", "transaction_id", "member", "reference", "debtor_account",
                       "creditor_account", "amount", "currency", "balance"});
  csv_file_->write_text(row);
}

void StatementReports::write_entry(const StatementEntry& entry) {
  if (camt_file_ && camt_formatter_) {
    const CamtEntry camt_entry = camt_formatter_->format_entry(entry);
    if (!camt_entry.payload_mismatch.empty()) {
      fmt::print(stderr, "warning: the camt.053 omits the details of transaction {}, because {}\n",
                 format_transaction_id(entry.id), camt_entry.payload_mismatch);
    }
    camt_file_->write_text(camt_entry.xml);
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
    camt_file_->write_text(Camt053Formatter::footer);
    camt_file_->publish_file();
  }
  if (csv_file_) csv_file_->publish_file();
}

std::string StatementReports::format_signed_amount(__int128 amount_minor) const {
  return format_amount(amount_minor, currency_.minor_digits);
}

}  // namespace lemark
