#include "snapshot_replication/piece_scrub.h"

namespace lemark {
namespace {

void scrub_piece(const PieceStore& store, const PieceId& id) {
  const auto is_intact =
      capture_error([&] { return compute_piece_id(store.read_range(id, 0, id.size)) == id; });
  const auto* error = std::get_if<Error>(&is_intact);
  if (error != nullptr ? error->get_code() == ErrorCode::corrupt_data : !std::get<bool>(is_intact))
    store.mark_damaged(id);
}

}  // namespace

void PieceScrub::handle_tick() {
  const auto& certified = snapshotter_.get_certified();
  if (runtime_.get_time() < next_scrub_time_ || !certified) return;
  // A repair stops the building of snapshots, and without a peer it would never end.
  if (ledger_.get_configuration()->replicas.size() == 1) return;
  // Lookups and compactions verify the runs of the window, and every snapshot rewrites the manifest.
  const Manifest& manifest = certified->snapshot->manifest;
  std::set<PieceId> pieces(manifest.link_pieces.begin(), manifest.link_pieces.end());
  pieces.insert(manifest.keys.pieces.begin(), manifest.keys.pieces.end());
  for (const TablePiece& piece : manifest.table_pieces) pieces.insert(piece.id);
  for (const AccountGroupDescriptor& group : manifest.account_groups)
    pieces.insert({group.names, group.balances});
  if (pieces.empty()) return;
  const auto next_piece = pieces.upper_bound(last_piece_);
  last_piece_ = next_piece == pieces.end() ? *pieces.begin() : *next_piece;
  std::vector selected_pieces{last_piece_};
  if (const auto& runs = *manifest.keys.runs; !runs.empty()) {
    // A pass can outlast the process, so each process starts at another run.
    key_run_counter_ = key_run_counter_.value_or(
                           ByteReader(certified->snapshot->id.manifest.digest).read_value<uint32_t>()) +
                       1;
    selected_pieces.push_back(runs[*key_run_counter_ % runs.size()].piece.id);
  }
  next_scrub_time_ = Duration::max();
  // `snapshot` keeps the pieces from deletion.
  runtime_.submit_job(JobQueue::history,
                      [this, snapshot = certified->snapshot, selected_pieces,
                       &store = snapshotter_.get_store().get_pieces()]() -> Completion {
                        for (const PieceId& id : selected_pieces) scrub_piece(store, id);
                        return [this] {
                          next_scrub_time_ = runtime_.get_time() + runtime_.options.history.scrub_interval;
                        };
                      });
}

}  // namespace lemark
