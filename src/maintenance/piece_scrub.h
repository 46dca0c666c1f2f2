#pragma once

#include "ledger/ledger.h"
#include "maintenance/snapshotter.h"
#include "runtime/runtime.h"

namespace lemark {

// Verifies one piece of accounts or links per scrub interval, and has a damaged one fetched from a peer.
// These pieces are otherwise read only at a start, so damage could collect on every replica.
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
  Duration next_scrub_time_;
};

}  // namespace lemark
