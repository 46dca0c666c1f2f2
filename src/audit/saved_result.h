#pragma once

// The directory from which a later audit resumes: the signed file `result`, and under state/ the pieces of
// the snapshot that it names.

#include "audit/stored_snapshot.h"

namespace lemark {

// States that the entries from first_index to `checkpoint` are valid.
struct AuditResult {
  Digest genesis_digest{};   // See compute_ledger_digest.
  LogIndex first_index = 1;  // Above 1 if the first of the chained audits trusted a certified snapshot.
  Checkpoint checkpoint;
  std::optional<SnapshotId> snapshot;  // The latest attested one.

  static auto tie_fields(auto& self) {
    return std::tie(self.genesis_digest, self.first_index, self.checkpoint, self.snapshot);
  }
};

struct SavedResult {
  AuditResult result;
  SharedStoredSnapshot snapshot;  // Null if the result names none.
};

// The digest of `genesis`. That of a drill differs, since its entries are not production's.
Digest compute_ledger_digest(const Configuration& genesis, bool is_drill);

// Creates `directory`. Throws Error(invalid_argument) if it holds anything but a saved result.
void prepare_result_directory(const std::filesystem::path& directory);
// Writes only the pieces that differ. A crash leaves the previous or the new result complete.
void save_audit_result(WorkerPool& pool, const std::filesystem::path& directory, const SavedResult& saved,
                       const SigningKey& key);
// Throws an Error unless `signer` has signed the result for the ledger of `genesis`, and its state is intact.
SavedResult load_audit_result(WorkerPool& pool, const std::filesystem::path& directory,
                              const Configuration& genesis, const PublicKey& signer);

}  // namespace lemark
