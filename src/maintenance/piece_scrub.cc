#include "maintenance/piece_scrub.h"

namespace lemark {

void PieceScrub::handle_tick() {
  const auto& certified = snapshotter_.get_certified();
  if (runtime_.get_time() < next_scrub_time_ || !certified) return;
  // A repair stops the building of snapshots, and without a peer it would never end.
  if (ledger_.get_configuration()->replicas.size() == 1) return;
  // Lookups and compactions verify the runs, and every snapshot rewrites the manifest.
  const Manifest& manifest = certified->snapshot->manifest;
  std::set<PieceId> pieces(manifest.link_pieces.begin(), manifest.link_pieces.end());
  for (const AccountGroupDescriptor& group : manifest.account_groups)
    pieces.insert({group.names, group.balances});
  if (pieces.empty()) return;
  const auto next_piece = pieces.upper_bound(last_piece_);
  last_piece_ = next_piece == pieces.end() ? *pieces.begin() : *next_piece;
  next_scrub_time_ = Duration::max();
  // `snapshot` keeps the piece from deletion.
  runtime_.submit_job(
      JobQueue::history,
      [this, snapshot = certified->snapshot, id = last_piece_,
       &store = snapshotter_.get_store().get_pieces()]() -> Completion {
        const auto is_intact =
            capture_error([&] { return compute_piece_id(store.read_range(id, 0, id.size)) == id; });
        const auto* error = std::get_if<Error>(&is_intact);
        if (error != nullptr ? error->get_code() == ErrorCode::corrupt_data : !std::get<bool>(is_intact))
          store.mark_damaged(id);
        return [this] { next_scrub_time_ = runtime_.get_time() + runtime_.options.history.scrub_interval; };
      });
}

}  // namespace lemark
