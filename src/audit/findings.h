#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>

#include "audit/file_backed_vector.h"
#include "audit/ledger_branch.h"
#include "audit/stored_snapshot.h"
#include "wire/election.h"

namespace lemark {

struct Finding {
  std::string message;
  std::optional<LogIndex> index;  // The first entry that is, or may be, bad.
  ReplicaSet culprits = 0;        // Their own signatures prove that they broke the protocol.
  ReplicaSet suspects = 0;        // They signed both sides, but the evidence may be incomplete.
};

// Skips those whose message `output` has, as when two ranges or checks read the same file.
inline void append_new_findings(const std::vector<Finding>& findings, std::vector<Finding>& output) {
  for (const Finding& finding : findings) {
    if (std::ranges::count(output, finding.message, &Finding::message) == 0) output.push_back(finding);
  }
}

struct AuditedCheckpoint {
  Checkpoint checkpoint;
  ReplicaSet signers = 0;  // Of its certificates, or 0 if none is stored.
};

struct AuditedKeyImport {
  LogIndex entry_index = 0;
  LogIndex first_index = 0;
  LogIndex last_index = 0;
  Digest content_digest{};
};

// What the audit of one directory has verified. It ends before the first bad entry.
struct AuditedLedger {
  std::filesystem::path directory;
  std::optional<ConfigurationHistory> history;
  std::optional<PendingChange> pending_change;  // Where the execution ended, which may be after last_index.
  std::vector<PublicKey> frozen_keys;           // Likewise.
  FileBackedVector<AuditedCheckpoint> checkpoints;  // The first is genesis, or that of the starting snapshot.
  FileBackedVector<SnapshotId> snapshots;           // The starting one, and those that execution gives.
  FileBackedVector<LogIndex> transfer_indexes;      // Of the last transfer of each frame that has one.
  FileBackedVector<AuditedKeyImport> key_imports;
  SharedStoredSnapshot attested_snapshot;  // The latest of them that a majority has signed, or null.
  TermRuns terms;
  std::vector<LogIndex> resume_indexes;  // Of the checkpoints that `recovery prepare` appended.
  LedgerBranch branch;                   // That of the LedgerSource from which it was read.
  std::map<Term, ElectionCertificate> elections;
  LogIndex start_index = 0;  // Of the first checkpoint.
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  uint64_t transfer_count = 0;
  uint64_t snapshot_count = 0;  // Whose digests were recomputed.
  uint64_t range_count = 1;
  // Validly signed statements about entries before the start.
  std::vector<AuditedCheckpoint> earlier_certificates;
  std::vector<SnapshotId> earlier_attestations;
  std::vector<Finding> problems;
  std::vector<Finding> warnings;
  // Damaged or missing bytes that the replay bypassed. They fail an audit, but cost a recovery nothing.
  std::vector<Finding> damage;

  Checkpoint get_checkpoint(size_t position) const { return checkpoints.get_element(position).checkpoint; }

  Checkpoint get_last_checkpoint() const { return checkpoints.back().checkpoint; }
  // Returns the position in `checkpoints` of the first one at or after `index`.
  size_t locate_checkpoint(LogIndex index) const {
    const auto get_index = [](const AuditedCheckpoint& entry) { return entry.checkpoint.id.index; };
    return checkpoints.find_lower_bound(index, get_index);
  }
  bool holds_checkpoint(const Checkpoint& checkpoint) const {
    const size_t position = locate_checkpoint(checkpoint.id.index);
    return position < checkpoints.size() && get_checkpoint(position) == checkpoint;
  }
  // Before its start, the ledger has only the term of each entry.
  bool contains_checkpoint(const Checkpoint& checkpoint) const {
    return checkpoint.id.index < start_index ? terms.holds_entry(checkpoint.id)
                                             : holds_checkpoint(checkpoint);
  }
  void add_signers(size_t position, ReplicaSet signers) {
    AuditedCheckpoint entry = checkpoints.get_element(position);
    entry.signers |= signers;
    checkpoints.set_element(position, entry);
  }
  // Records that `checkpoint` is committed, unless the ledger does not hold it.
  bool try_add_certificate(const Checkpoint& checkpoint, ReplicaSet signers) {
    if (!holds_checkpoint(checkpoint)) return false;
    add_signers(locate_checkpoint(checkpoint.id.index), signers);
    commit_index = std::max(commit_index, checkpoint.id.index);
    return true;
  }
};

}  // namespace lemark
