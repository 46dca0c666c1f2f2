#pragma once

// Finds the best ledger on surviving disks and archives, and copies it.

#include "tools/audit/findings.h"

namespace lemark {

struct SalvagedLedger {
  std::filesystem::path source;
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
SalvagedLedger select_ledger(const Configuration& genesis, const std::vector<std::filesystem::path>& sources,
                             bool allow_damage);

// Writes `ledger` as the log of the new `data_directory`, and closes it with an unsigned checkpoint, which it
// returns.
Checkpoint copy_ledger(const SalvagedLedger& ledger, const std::vector<std::filesystem::path>& sources,
                       const std::filesystem::path& data_directory);

}  // namespace lemark
