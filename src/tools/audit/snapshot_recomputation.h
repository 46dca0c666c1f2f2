#pragma once

#include <future>

#include "common/temporary_directory.h"
#include "snapshot/snapshot_store.h"

namespace lemark {

// Builds each snapshot of a replayed ledger in a temporary directory, one at a time in the background.
// That checks the digests in the ledger, and moves the duplicate window out of memory.
class SnapshotRecomputation {
 public:
  explicit SnapshotRecomputation(Ledger& ledger)
      : ledger_(ledger), store_(get_posix_file_system(), directory_.get_path()) {}

  void start_build(LogSummary log, LedgerDelta delta);
  // Hands the references of a finished build to the ledger, without waiting.
  void poll_build();
  // Throws Error(corrupt_data) if a snapshot that `attestation` names has another digest here.
  void check_attestation(const SnapshotAttestation& attestation);
  // Waits for the running build, and checks the attestations that named it.
  void finish_build();

 private:
  void compare_snapshot(const SnapshotId& attested) const;

  Ledger& ledger_;
  TemporaryDirectory directory_;
  SnapshotStore store_;
  std::vector<SnapshotId> built_snapshots_;
  std::vector<SnapshotId> unchecked_snapshots_;
  std::future<BuiltSnapshot> build_;  // Last, so that its destructor waits before the store goes.
};

}  // namespace lemark
