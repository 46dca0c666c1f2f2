#pragma once

// Finds the best ledger on surviving disks and archives, and copies it.

#include "tools/recovery/source_replay.h"

namespace lemark {

struct SalvageOptions {
  bool allow_damage = false;
  bool starts_at_genesis = false;
  std::vector<std::filesystem::path> snapshot_backups;
  // Gets the reasons why entries or snapshots are left out.
  WarningHandler report_warning;
};

struct SalvagedLedger {
  std::optional<RecoveryBase> base;  // `source` starts after its snapshot.
  LedgerSource source;
  ConfigurationHistory history;
  LogIndex last_index = 0;
  LogIndex certified_index =
      0;  // The highest that a certificate in any source, or an earlier recovery, covers.

  Bytes certified_catalog;  // With it, the new replicas adopt the archived entries instead of reading them.
  std::vector<std::string> losses;  // What the sources hold or show, and the ledger lacks.
  // Of a governance entry whose configuration entry the ledger lacks.
  std::optional<SignedProposal> pending_proposal;
  // The history whose changes the proposal repeats: that of --history, or a snapshot's that has more of them.
  ConfigurationHistory known_configurations;
  // Those that suspended members have frozen, according to snapshots that the ledger does not reach.
  std::vector<PublicKey> lost_frozen_keys;

  // The earlier entries stay in the archives.
  LogIndex get_first_copied_index() const {
    return base ? base->unarchived_history.source.start_id.index + 1 : 1;
  }
};

// Audits each of `sources`, and selects the one whose last verified entry is highest by (term, index).
// Entries after its last certificate are kept too, because a lost replica may have issued their receipts.
// Throws Error(corrupt_data) if no intact copy of part of a source exists, unless options.allow_damage.
SalvagedLedger select_ledger(const ConfigurationHistory& known_configurations,
                             const std::vector<std::filesystem::path>& sources,
                             const SalvageOptions& options);

// Writes the snapshot and the unarchived frames of `ledger` to the new `data_directory`, and closes the log
// with an unsigned checkpoint. Sets proposal.recovery to resume from there. The checkpoint has at least the
// time `resume_time`, so that a transfer that had expired on the lost replicas by then stays expired.
void copy_ledger(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
                 Timestamp resume_time, Proposal& proposal, const LogStoreOptions& log_options = {});

}  // namespace lemark
