#pragma once

#include "io/buffered_file.h"
#include "reports/camt053.h"

namespace lemark {

// The requested reports, which are locked against other commands.
struct ReportFiles {
  // An empty path omits that report.
  ReportFiles(const std::filesystem::path& camt_path, const std::filesystem::path& csv_path);

  std::optional<AtomicOutputFile> camt;
  std::optional<AtomicOutputFile> csv;
};

// Writes a statement as camt.053.001.08 and as CSV. The files appear only at finish_reports.
class StatementReports {
 public:
  // `files` must outlive this object. `history` has the currency, the members' BICs and the resets of time.
  // Only camt.053 uses `summary`, and `client`, which reads the payloads and is nullptr offline.
  StatementReports(ReportFiles& files, const ConfigurationHistory& history, const BalanceEntry& opening,
                   const BalanceEntry& closing, const StatementSummary& summary, Client* client);

  void write_entry(const StatementEntry& entry);
  void finish_reports();

 private:
  std::string format_signed_amount(__int128 amount_minor) const;

  const ConfigurationHistory history_;
  CurrencyRecord currency_;
  std::optional<Camt053Formatter> camt_formatter_;
  std::optional<AtomicOutputFile>& camt_file_;
  std::optional<AtomicOutputFile>& csv_file_;
};

}  // namespace lemark
