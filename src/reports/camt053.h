#pragma once

#include "reports/camt_entries.h"
#include "reports/payload_reader.h"

namespace lemark {

// What camt.053 needs to know before its first entry.
struct StatementSummary {
  struct Total {
    uint64_t entry_count = 0;
    __int128 amount_minor = 0;
  };

  Total credits;
  Total debits;
};

// Verifies a statement file.
StatementSummary summarize_statement(std::istream& input, ConfigurationHistory history);

// Returns a camt.053.001.08 in parts, which the caller concatenates.
class Camt053Formatter {
 public:
  static constexpr std::string_view footer = "</Stmt></BkToCstmrStmt></Document>\n";

  // `history` has the currency, the members' BICs and the resets of time. `client` reads payloads and
  // originals, and is nullptr offline. Both must outlive this object.
  Camt053Formatter(const ConfigurationHistory& history, const BalanceEntry& opening,
                   const BalanceEntry& closing, const StatementSummary& summary, Client* client);

  const std::string& get_header() const { return header_; }
  // Takes the entries of the summary in order.
  CamtEntry format_entry(const StatementEntry& entry);

 private:
  CamtEntryFormatter entry_formatter_;
  Client* client_;
  std::string header_;
  std::optional<PayloadReader> payload_reader_;
};

}  // namespace lemark
