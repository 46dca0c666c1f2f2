#pragma once

#include "ledger/ledger.h"
#include "protocol/leader_monitor.h"
#include "protocol/ledger_clock.h"
#include "runtime/runtime.h"

namespace lemark {

// A leader could stop expiry and netting by appending no checkpoint. While a payment is open, a correct one
// runs the scheduler each second, so a follower complains once it has long seen no run. A run whose
// clock_time the follower would refuse as a ledger time does not count, since it can withhold every
// settlement.
class SchedulerMonitor : public Component {
 public:
  SchedulerMonitor(Runtime& runtime, const Ledger& ledger, const LedgerClock& ledger_clock,
                   LeaderMonitor& leader_monitor)
      : Component(runtime), ledger_(ledger), ledger_clock_(ledger_clock), leader_monitor_(leader_monitor) {}

  void handle_tick() override;

 private:
  const Ledger& ledger_;
  const LedgerClock& ledger_clock_;
  LeaderMonitor& leader_monitor_;
  ReplicaId leader_ = no_replica;
  uint64_t run_count_ = 0;
  Duration wait_start_time_{};
};

}  // namespace lemark
