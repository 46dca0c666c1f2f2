#pragma once

#include <deque>

#include "common/temporary_directory.h"
#include "snapshot/snapshot_store.h"
#include "tools/audit/worker_pool.h"

namespace lemark {

// Builds each snapshot of a replayed ledger in a temporary directory, one at a time in the background.
// That checks the digests in the ledger, and moves the duplicate window out of memory.
class SnapshotRecomputation {
 public:
  explicit SnapshotRecomputation(Ledger& ledger)
      : ledger_(ledger), store_(get_posix_file_system(), directory_.get_path()) {}

  // Waits if too many builds are queued.
  void start_build(LogSummary log, LedgerDelta delta);
  // Returns the references of the latest finished build, without waiting.
  const SharedStoredReferences& poll_builds();
  // Hands the ledger the references of the finished builds, up to `references`, which poll_builds returned.
  // The caller waits until its lookups use them, because execution would repeat any other lookup.
  void adopt_references(const SharedStoredReferences& references);
  // Throws Error(corrupt_data), here or in a later call, if the attested snapshot has another digest.
  void check_attestation(const SnapshotAttestation& attestation);
  // Waits for all builds, and checks the attestations that named them.
  void finish_builds();

 private:
  void finish_oldest_build();
  void compare_snapshots();

  Ledger& ledger_;
  TemporaryDirectory directory_;
  SnapshotStore store_;
  std::vector<SnapshotId> built_snapshots_;
  std::vector<SnapshotId> unchecked_snapshots_;
  SharedStoredReferences latest_references_;
  std::deque<SharedStoredReferences> unadopted_references_;
  std::deque<std::future<BuiltSnapshot>> builds_;
  WorkerPool builder_{1};  // Last, so that its destructor waits before the store goes.
};

}  // namespace lemark
