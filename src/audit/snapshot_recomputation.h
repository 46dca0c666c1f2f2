#pragma once

#include <deque>

#include "audit/findings.h"

namespace lemark {

// Throws Error(corrupt_data) unless `attested` is one of `built_snapshots`.
void check_snapshot_digest(const FileBackedVector<SnapshotId>& built_snapshots, const SnapshotId& attested);

// Builds each snapshot of a replayed ledger in a temporary directory, one at a time in the background.
// That checks the digests in the ledger, and moves the duplicate window out of memory.
class SnapshotRecomputation {
 public:
  // Replaces `ledger` by the state of `start`, unless that is null. Records the snapshots in `result`.
  SnapshotRecomputation(Ledger& ledger, AuditedLedger& result, const SharedStoredSnapshot& start);

  // Waits if too many builds are queued.
  void start_build(LogSummary log, LedgerDelta delta);
  // Returns the references of the latest finished build, without waiting.
  const SharedStoredReferences& poll_builds();
  // Hands the ledger the references of the finished builds, up to `references`, which poll_builds returned.
  // The caller waits until its lookups use them, because execution would repeat any other lookup.
  void adopt_references(const SharedStoredReferences& references);
  // Throws Error(corrupt_data), here or in a later call, if the attested snapshot has another digest.
  void check_attestation(const SnapshotId& attested);
  // Waits for all builds, and checks the attestations that named them.
  void finish_builds();

 private:
  void finish_oldest_build();
  void compare_snapshots();
  void retain_snapshot(const SnapshotId& attested);

  Ledger& ledger_;
  AuditedLedger& result_;
  const std::shared_ptr<const TemporaryDirectory> directory_ = std::make_shared<TemporaryDirectory>();
  SnapshotStore store_;
  // Both keep their pieces on disk, so that the audit can save the attested one.
  SharedSnapshot attested_snapshot_;
  std::deque<SharedSnapshot> unattested_snapshots_;
  std::vector<SnapshotId> unchecked_snapshots_;
  SharedStoredReferences latest_references_;
  std::deque<SharedStoredReferences> unadopted_references_;
  std::deque<std::future<BuiltSnapshot>> builds_;
  WorkerPool builder_{1};  // Last, so that its destructor waits before the store goes.
};

}  // namespace lemark
