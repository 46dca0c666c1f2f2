#include "tools/audit/snapshot_recomputation.h"

#include <algorithm>

namespace lemark {

void SnapshotRecomputation::start_build(LogSummary log, LedgerDelta delta) {
  finish_build();
  build_ = std::async(std::launch::async, [this, log = std::move(log), delta = std::move(delta)] {
    store_.remove_unused_pieces();
    return store_.build_snapshot(log, delta);
  });
}

void SnapshotRecomputation::poll_build() {
  if (build_.valid() && build_.wait_for(Duration{}) == std::future_status::ready) finish_build();
}

void SnapshotRecomputation::finish_build() {
  if (!build_.valid()) return;
  BuiltSnapshot built = build_.get();
  built_snapshots_.push_back(built.snapshot->id);
  ledger_.replace_stored_references(std::move(built.references));
  for (const SnapshotId& attested : std::exchange(unchecked_snapshots_, {})) compare_snapshot(attested);
}

void SnapshotRecomputation::check_attestation(const SnapshotAttestation& attestation) {
  if (build_.valid()) return unchecked_snapshots_.push_back(attestation.snapshot);
  compare_snapshot(attestation.snapshot);
}

void SnapshotRecomputation::compare_snapshot(const SnapshotId& attested) const {
  const auto built = std::ranges::lower_bound(built_snapshots_, attested.last_id, {}, &SnapshotId::last_id);
  if (built == built_snapshots_.end() || *built != attested) {
    throw_error(ErrorCode::corrupt_data,
                "the digest of the snapshot at {} is not the one that execution gives",
                format_transaction_id(attested.last_id));
  }
}

}  // namespace lemark
