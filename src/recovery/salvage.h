#pragma once

// Finds the best ledger on surviving disks and archives, and copies it.

#include "recovery/source_replay.h"

namespace lemark {

struct SalvageOptions {
  bool allow_damage = false;
  bool starts_at_genesis = false;
  std::vector<std::filesystem::path> snapshot_backups;
  std::optional<uint64_t> epoch_first_term;  // Of the epoch that counts as the highest.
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
  Proposal proposal;                // Its replicas and its recovery are not set.
  // Of every input, also of other branches.
  Term highest_term;
  std::set<PublicKey> used_replica_keys;
  std::set<PublicKey> frozen_keys;

  // The earlier entries stay in the archives.
  LogIndex get_first_copied_index() const {
    return base ? base->unarchived_history.source.start_id.index + 1 : 1;
  }
};

// Audits each of `sources`, and selects the highest epoch, and in it the highest verified entry.
// Entries after its last certificate are kept too, because a lost replica may have issued their receipts.
// Throws Error(corrupt_data) if no intact copy of part of a source exists, unless options.allow_damage.
SalvagedLedger select_ledger(const ConfigurationHistory& known_configurations,
                             const std::vector<std::filesystem::path>& sources,
                             const SalvageOptions& options);

// The proposal that starts an epoch on `replicas`. Only copy_ledger completes its resume checkpoint.
Proposal propose_epoch(const SalvagedLedger& ledger, const std::vector<ReplicaRecord>& replicas,
                       Timestamp host_time, bool is_drill = false);

// Writes the snapshot and the unarchived frames of `ledger` to the new `data_directory`, and closes the log
// with an unsigned checkpoint. Makes that the resume checkpoint of `proposal`. The checkpoint has at least
// the time `resume_time`, so that a transfer that had expired on the lost replicas by then stays expired.
void copy_ledger(const SalvagedLedger& ledger, const std::filesystem::path& data_directory,
                 Timestamp resume_time, Proposal& proposal, const LogStoreOptions& log_options = {});

}  // namespace lemark
