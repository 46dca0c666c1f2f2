#pragma once

#include "io/buffered_file.h"
#include "receipt/entry_configurations.h"
#include "receipt/statement.h"
#include "tools/statement/payload_reader.h"
#include "tools/statement/time_resets.h"

namespace lemark {

// What camt.053 needs to know before its first entry.
struct StatementSummary {
  struct Total {
    uint64_t entry_count = 0;
    __int128 amount_minor = 0;
  };

  void add_entry(const StatementEntry& entry);

  Total credits;
  Total debits;
  std::deque<LogIndex> payload_indexes;  // Of the entries that have a payload.
};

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
                   const BalanceEntry& closing, StatementSummary summary, Client* client);

  void write_entry(const StatementEntry& entry);
  void finish_reports();

 private:
  std::string format_signed_amount(__int128 amount_minor) const;
  std::string format_camt_header(const BalanceEntry& opening, const BalanceEntry& closing,
                                 const TimeResets& resets) const;
  std::string format_camt_totals(const StatementSummary& summary) const;
  std::string format_camt_entry(const StatementEntry& entry, std::string_view payload) const;
  std::string format_camt_agent(std::string_view element_name, std::string_view account) const;

  const ConfigurationHistory history_;
  const Configuration& configuration_ = history_.get_latest();
  const EntryConfigurations entry_configurations_{history_};
  CurrencyRecord currency_;
  std::optional<PayloadReader> payload_reader_;
  std::optional<AtomicOutputFile>& camt_file_;
  std::optional<AtomicOutputFile>& csv_file_;
};

}  // namespace lemark
