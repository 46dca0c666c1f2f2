#pragma once

#include "liveness/omission_timer.h"
#include "snapshot_replication/snapshotter.h"

namespace lemark {

// Ends the term of a leader that omits snapshot markers or attestations. Without them, every replica's memory
// and replay would grow without a limit.
class SnapshotMonitor : public Component {
 public:
  SnapshotMonitor(Runtime& runtime, const Consensus& consensus, LeaderMonitor& leader_monitor,
                  Leadership& leadership, const Snapshotter& snapshotter)
      : Component(runtime),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        leadership_(leadership),
        snapshotter_(snapshotter),
        timer_(runtime, leader_monitor) {}

  void handle_tick() override;

 private:
  const Consensus& consensus_;
  LeaderMonitor& leader_monitor_;
  Leadership& leadership_;
  const Snapshotter& snapshotter_;

  OmissionTimer timer_;
  LogIndex snapshot_index_ = 0;  // At the previous tick.
};

}  // namespace lemark
