#pragma once

#include <optional>

#include "common/error.h"
#include "ledger/ledger.h"
#include "protocol/ledger_clock.h"
#include "protocol/link_monitor.h"

namespace lemark {

// Decides whether a transfer that precedes the duplicate window may be answered `expired`, which is final.
// Governors can reset ledger time to any time that is over max_clock_skew after the moment at which the
// leader appends their proposal, and that entry can commit any time later.
class ExpiryGuard {
 public:
  ExpiryGuard(Runtime& runtime, const LocalConditions& conditions, const Ledger& ledger,
              const LedgerClock& ledger_clock, const Consensus& consensus,
              const LeaderMonitor& leader_monitor, const LinkMonitor& link_monitor)
      : runtime_(runtime),
        conditions_(conditions),
        ledger_(ledger),
        ledger_clock_(ledger_clock),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        link_monitor_(link_monitor) {}

  // Call it in every tick.
  void sample_leader_log();
  // Returns the error that a transfer gets instead of `expired`, if a reset could still let it execute.
  // The caller has seen that no committed reset has lowered the horizon.
  std::optional<Error> find_early_expiry_error(Timestamp created_at) const;

 private:
  // The leader of the term of `last_id` had appended no later entry at `monotonic_time`.
  struct Sample {
    EntryId last_id;
    Duration monotonic_time{};
  };

  std::optional<Sample> create_sample() const;

  Runtime& runtime_;
  const LocalConditions& conditions_;
  const Ledger& ledger_;
  const LedgerClock& ledger_clock_;
  const Consensus& consensus_;
  const LeaderMonitor& leader_monitor_;
  const LinkMonitor& link_monitor_;

  std::optional<Sample> uncommitted_sample_;
  std::optional<Sample> committed_sample_;
};

}  // namespace lemark
