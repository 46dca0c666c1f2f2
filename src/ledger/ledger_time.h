#pragma once

#include <algorithm>
#include <chrono>
#include <tuple>

#include "receipt/batch.h"
#include "receipt/format_version.h"

namespace lemark {

// How far created_at may exceed ledger time, and ledger time a follower's clock.
constexpr Duration max_clock_skew = std::chrono::seconds(5);
// A frame that advances ledger time by more is a jump, which is no evidence of elapsed time.
constexpr Duration max_confirmed_advance = std::chrono::seconds(60);
// confirmed_time catches up with a jump by advancing this many times as fast as ledger time.
constexpr uint64_t confirmation_speed = 2;

// The times that execution derives from the log.
//
// A step of all clocks is indistinguishable from an outage, so ledger time can be wrong. Governors can then
// reset it, and a disaster recovery can lose the step. Neither may change anything final:
// - A dropped reference record is gone, so only those before final_horizon are dropped. No reset goes below
// it.
// - `expired` is answered only before expiry_horizon, which no jump raises until the ledger has run for a
//   duplicate window after it. So the transfer has expired by correct clocks too, and thus after any
//   recovery.
//
// expiry_horizon <= final_horizon <= retention_horizon, and proven_time and confirmed_time <= ledger_time.
struct LedgerTime {
  Timestamp ledger_time = 0;
  // The earliest created_at that can execute now. Only a reset lowers it, even if the duplicate window grows.
  Timestamp retention_horizon = 0;

  // The other fields are 0 until the first frame of format version 4.
  Timestamp confirmed_time = 0;  // It never falls.
  Timestamp final_horizon = 0;   // retention_horizon without the unconfirmed time. It never falls.
  // ledger_time without the jumps that the ledger has not yet outlasted by a duplicate window.
  Timestamp proven_time = 0;
  // The microseconds of the jumps that are proven once proven_time passes pending_until. Later jumps wait for
  // that, so frequent ones cannot postpone all of them.
  uint64_t pending_advance = 0;
  Timestamp pending_until = 0;
  Timestamp expiry_horizon = 0;  // The same as final_horizon, but also without the unproven time.
  Timestamp recovery_time = 0;   // Of the last disaster recovery.

  // Applies the header of a frame. Throws Error(invalid_argument) if `frame_time` precedes ledger_time.
  void advance_to(Timestamp frame_time, uint64_t duplicate_window_seconds, FormatVersion frame_version);
  // Applies a TimeReset, after the advance_to of its frame. Only frames below version 4 use `reset_time`.
  void apply_reset(Timestamp reset_time);
  // Applies a disaster recovery, after the advance_to of its frame. The lost replicas may have answered
  // `expired` until then, so the jump to its time is confirmed and proven, as far as the governors have
  // signed it: `first_term` is at least the time of `recovery prepare` in milliseconds.
  // `duplicate_window_seconds` is the shorter of the windows before and after it.
  void apply_recovery(Term first_term, uint64_t duplicate_window_seconds);

  // Returns confirmed_time after a frame of format version 4 with `frame_time`, which is at least
  // ledger_time.
  Timestamp compute_confirmed_time(Timestamp frame_time) const;
  // A transfer whose created_at precedes this can never execute on this branch of the ledger.
  Timestamp get_final_horizon() const { return confirmed_time == 0 ? retention_horizon : final_horizon; }
  // Nor after a disaster recovery.
  Timestamp get_expiry_horizon() const { return confirmed_time == 0 ? retention_horizon : expiry_horizon; }
  // True if replicas that a disaster recovery has replaced can have executed a transfer with `created_at`.
  bool precedes_recovery(Timestamp created_at) const {
    return recovery_time != 0 && created_at <= recovery_time + max_clock_skew.count();
  }

  static auto tie_version_4_fields(auto& self) {
    return std::tie(self.confirmed_time, self.final_horizon, self.proven_time, self.pending_advance,
                    self.pending_until, self.expiry_horizon, self.recovery_time);
  }
  bool operator==(const LedgerTime&) const = default;
};

}  // namespace lemark
