#include "tools/audit/snapshot_recomputation.h"

#include <algorithm>

namespace lemark {
namespace {

// A build that compacts takes as long as the execution of several snapshot intervals. Each queued build keeps
// its interval's references in memory.
constexpr size_t max_queued_build_count = 6;

}  // namespace

void SnapshotRecomputation::start_build(LogSummary log, LedgerDelta delta) {
  if (builds_.size() == max_queued_build_count) finish_oldest_build();
  builds_.push_back(run_on_pool(builder_, [this, log = std::move(log), delta = std::move(delta)]() mutable {
    store_.remove_unused_pieces();
    return store_.build_snapshot(log, std::exchange(delta, {}));
  }));
}

const SharedStoredReferences& SnapshotRecomputation::poll_builds() {
  while (!builds_.empty() && builds_.front().wait_for(Duration{}) == std::future_status::ready) {
    finish_oldest_build();
  }
  return latest_references_;
}

void SnapshotRecomputation::adopt_references(const SharedStoredReferences& references) {
  while (ledger_.get_stored_references() != references) {
    ledger_.replace_stored_references(std::move(unadopted_references_.at(0)));
    unadopted_references_.pop_front();
  }
}

void SnapshotRecomputation::finish_builds() {
  while (!builds_.empty()) finish_oldest_build();
}

void SnapshotRecomputation::finish_oldest_build() {
  std::future<BuiltSnapshot> build = std::move(builds_.front());
  builds_.pop_front();
  const BuiltSnapshot built = build.get();
  built_snapshots_.push_back(built.snapshot->id);
  latest_references_ = unadopted_references_.emplace_back(built.references);
  compare_snapshots();
}

void SnapshotRecomputation::check_attestation(const SnapshotAttestation& attestation) {
  unchecked_snapshots_.push_back(attestation.snapshot);
  compare_snapshots();
}

void SnapshotRecomputation::compare_snapshots() {
  for (const SnapshotId& attested : std::exchange(unchecked_snapshots_, {})) {
    const auto built = std::ranges::lower_bound(built_snapshots_, attested.last_id, {}, &SnapshotId::last_id);
    if (built == built_snapshots_.end() && !builds_.empty()) {
      unchecked_snapshots_.push_back(attested);
    } else if (built == built_snapshots_.end() || *built != attested) {
      throw_error(ErrorCode::corrupt_data,
                  "the digest of the snapshot at {} is not the one that execution gives",
                  format_transaction_id(attested.last_id));
    }
  }
}

}  // namespace lemark
