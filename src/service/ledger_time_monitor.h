#pragma once

#include "pipeline/frame_log.h"
#include "protocol/leader_monitor.h"
#include "protocol/ledger_clock.h"
#include "runtime/runtime.h"

namespace lemark {

// Shows a follower's LedgerClock the members' times, so that it has them when the replica is elected.
//
// A leader could refuse every transfer as being in the future, by holding ledger time back. So a follower
// complains once the leader's frames have long refused transfers that its own frames would have executed.
class LedgerTimeMonitor : public Component, public FrameObserver {
 public:
  LedgerTimeMonitor(Runtime& runtime, const Ledger& ledger, LedgerClock& ledger_clock,
                    LeaderMonitor& leader_monitor, FrameLog& frame_log);

  void handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                    const FrameSummary& summary) override;
  void handle_rollback(LogIndex /*last_index*/) override {}
  void handle_tick() override;

 private:
  // The frames of one leader whose time is behind this replica's clock, or behind their clock_time.
  struct LagPeriod {
    ReplicaId leader = no_replica;
    std::optional<Duration> first_refusal_time;
    Duration last_refusal_time{};
  };

  const Ledger& ledger_;
  LedgerClock& ledger_clock_;
  LeaderMonitor& leader_monitor_;

  std::optional<LagPeriod> period_;
};

}  // namespace lemark
