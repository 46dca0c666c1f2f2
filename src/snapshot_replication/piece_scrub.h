#pragma once

#include "ledger/ledger.h"
#include "runtime/runtime.h"
#include "snapshot_replication/snapshotter.h"

namespace lemark {

// Per scrub interval, verifies one piece that only a start reads, and one run of permanent keys, which no
// merge may read for months. Damage could otherwise collect on every replica. A damaged piece is fetched from
// a peer.
class PieceScrub : public Component {
 public:
  PieceScrub(Runtime& runtime, const Ledger& ledger, Snapshotter& snapshotter)
      : Component(runtime),
        ledger_(ledger),
        snapshotter_(snapshotter),
        next_scrub_time_(runtime.get_time() + runtime.options.history.scrub_interval) {}

  void handle_tick() override;

 private:
  const Ledger& ledger_;
  Snapshotter& snapshotter_;

  PieceId last_piece_;
  std::optional<uint64_t> key_run_counter_;
  Duration next_scrub_time_;
};

}  // namespace lemark
