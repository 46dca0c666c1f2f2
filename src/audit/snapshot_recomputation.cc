#include "audit/snapshot_recomputation.h"

#include <algorithm>
#include <random>

#include "common/text.h"

namespace lemark {
namespace {

// A build that compacts takes as long as the execution of several snapshot intervals. Each queued build keeps
// its interval's references in memory.
constexpr size_t max_queued_build_count = 6;

constexpr size_t max_unattested_count = 4;

}  // namespace

void check_snapshot_digest(const FileBackedVector<SnapshotId>& built_snapshots, const SnapshotId& attested) {
  const size_t position =
      built_snapshots.find_lower_bound(attested.last_id, std::mem_fn(&SnapshotId::last_id));
  if (position == built_snapshots.size() || built_snapshots.get_element(position) != attested) {
    throw_error(ErrorCode::corrupt_data,
                "the digest of the snapshot at {} is not the one that execution gives",
                format_transaction_id(attested.last_id));
  }
}

SnapshotRecomputation::SnapshotRecomputation(Ledger& ledger, AuditedLedger& result,
                                             const SharedStoredSnapshot& start)
    : ledger_(ledger), result_(result), store_(get_posix_file_system(), directory_->get_path()) {
  if (!start) return;
  // The store removes and replaces only the links.
  for (const auto& [piece, path] : start->piece_paths)
    create_symlink(absolute(path), directory_->get_path() / "pieces" / to_hex(piece.digest));
  LoadedSnapshot loaded =
      store_.load_snapshot(store_.register_snapshot(start->id, start->manifest), std::random_device()());
  store_.reset_builder(std::move(loaded.builder_state));
  ledger = std::move(loaded.ledger);
  latest_references_ = ledger.get_stored_references();
  result.snapshots.push_back(start->id);
  result.attested_snapshot = start;
}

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
  if (!attested_snapshot_) return;
  auto stored = std::make_shared<StoredSnapshot>(StoredSnapshot{*attested_snapshot_, {}, directory_});
  for (const PieceId& piece : stored->list_all_pieces())
    stored->piece_paths[piece] = directory_->get_path() / "pieces" / to_hex(piece.digest);
  result_.attested_snapshot = std::move(stored);
}

void SnapshotRecomputation::finish_oldest_build() {
  std::future<BuiltSnapshot> build = std::move(builds_.front());
  builds_.pop_front();
  const BuiltSnapshot built = build.get();
  result_.snapshots.push_back(built.snapshot->id);
  if (unattested_snapshots_.size() == max_unattested_count) unattested_snapshots_.pop_front();
  unattested_snapshots_.push_back(built.snapshot);
  latest_references_ = unadopted_references_.emplace_back(built.references);
  compare_snapshots();
}

void SnapshotRecomputation::check_attestation(const SnapshotId& attested) {
  unchecked_snapshots_.push_back(attested);
  compare_snapshots();
}

void SnapshotRecomputation::compare_snapshots() {
  for (const SnapshotId& attested : std::exchange(unchecked_snapshots_, {})) {
    if (attested.last_id.index < result_.start_index) {
      result_.earlier_attestations.push_back(attested);
    } else if (!builds_.empty() &&
               (result_.snapshots.size() == 0 || result_.snapshots.back().last_id < attested.last_id)) {
      unchecked_snapshots_.push_back(attested);
    } else {
      check_snapshot_digest(result_.snapshots, attested);
      retain_snapshot(attested);
    }
  }
}

void SnapshotRecomputation::retain_snapshot(const SnapshotId& attested) {
  while (!unattested_snapshots_.empty() && unattested_snapshots_.front()->id.last_id <= attested.last_id) {
    attested_snapshot_ = std::move(unattested_snapshots_.front());
    unattested_snapshots_.pop_front();
  }
}

}  // namespace lemark
