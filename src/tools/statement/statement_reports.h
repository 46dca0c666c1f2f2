#pragma once

#include "receipt/statement.h"
#include "tools/common/buffered_file.h"

namespace lemark {

// Writes a statement as camt.053.001.08 and as CSV. The files appear only at finish_reports.
class StatementReports {
 public:
  // An empty path omits that report. `configuration` has the currency and the members' BICs.
  StatementReports(const std::filesystem::path& camt_path, const std::filesystem::path& csv_path,
                   Configuration configuration, const BalanceEntry& opening, const BalanceEntry& closing);

  void write_entry(const StatementEntry& entry);
  void finish_reports();

 private:
  std::string format_signed_amount(int64_t amount_minor) const;
  std::string format_camt_header(const BalanceEntry& opening, const BalanceEntry& closing) const;
  std::string format_camt_entry(const StatementEntry& entry) const;
  std::string format_camt_agent(std::string_view element_name, std::string_view account) const;

  Configuration configuration_;
  CurrencyRecord currency_;
  std::optional<AtomicOutputFile> camt_file_;
  std::optional<AtomicOutputFile> csv_file_;
};

}  // namespace lemark
