#pragma once

// Finds the best ledger on surviving disks and archives, and copies it.

#include "tools/audit/record_source.h"

namespace lemark {

struct SalvagedLedger {
  LedgerSource source;
  ConfigurationHistory history;
  // Why other entries are left out: damaged sources and abandoned branches.
  std::vector<std::string> warnings;
  LogIndex last_index = 0;
  LogIndex certified_index =
      0;  // The highest that a certificate in any source, or an earlier recovery, covers.
};

// Audits each of `sources`, and selects the one whose last verified entry is highest by (term, index).
// Entries after its last certificate are kept too, because a lost replica may have issued their receipts.
// Throws Error(corrupt_data) if a source cannot be read to its end, unless allow_damage.
SalvagedLedger select_ledger(const ConfigurationHistory& known_configurations,
                             const std::vector<std::filesystem::path>& sources, bool allow_damage);

// Writes `ledger` as the log of the new `data_directory`, and closes it with an unsigned checkpoint. Sets
// proposal.recovery to resume from there.
void copy_ledger(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
                 Proposal& proposal, const LogStoreOptions& log_options = {});

}  // namespace lemark
