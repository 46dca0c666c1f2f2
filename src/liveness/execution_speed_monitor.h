#pragma once

#include <map>

#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"

namespace lemark {

// Compares the voters' machines by their time per executed entry. Every replica executes the same frames, so
// unlike a queue or a delay, that time does not rise because a replica leads
// (journal/slow-leader-machine.md).
class ExecutionSpeedMonitor : public Component {
 public:
  ExecutionSpeedMonitor(Runtime& runtime, const Consensus& consensus, Messenger& messenger,
                        const LeaderMonitor& leader_monitor)
      : Component(runtime), consensus_(consensus), messenger_(messenger), leader_monitor_(leader_monitor) {}

  void handle_message(const Cause& cause, const ExecutionSpeedNotice& message);
  void handle_tick() override;

  // The voters that execute much faster than this replica, if its threads have a backlog and those voters
  // include half of the others. Otherwise, none. So no single false notice causes or directs a handover.
  ReplicaSet get_faster_voters() const;

 private:
  struct Report {
    uint32_t nanoseconds_per_entry = 0;
    Duration expiry_time{};
  };

  const Consensus& consensus_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;

  std::map<ReplicaId, Report> reports_;
  Duration sample_time_{};
  ExecutionTotals sampled_totals_;
  // Of the last sample. It is 0 unless execution was a large part of this replica's work.
  uint32_t own_nanoseconds_per_entry_ = 0;
};

}  // namespace lemark
