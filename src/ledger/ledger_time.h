#pragma once

#include <algorithm>
#include <chrono>

#include "receipt/batch.h"
#include "receipt/format_version.h"

namespace lemark {

// How far created_at may exceed ledger time, and ledger time a follower's clock.
constexpr Duration max_clock_skew = std::chrono::seconds(5);
// A frame that advances ledger time by more is a jump, which adds nothing to confirmed_time.
constexpr Duration max_confirmed_advance = std::chrono::seconds(60);
// confirmed_time catches up with a jump by advancing this many times as fast as ledger time.
constexpr uint64_t confirmation_speed = 2;

// The times that execution derives from the log.
//
// A step of all clocks is indistinguishable from an outage, so ledger time can be wrong, and governors must
// be able to reset it. But `expired` is final, and a dropped reference record is gone. Both therefore depend
// only on get_final_horizon(), which no jump raises above confirmed_time and no reset lowers.
struct LedgerTime {
  Timestamp ledger_time = 0;
  // The earliest created_at that can execute now. Only a reset lowers it, even if the duplicate window grows.
  Timestamp retention_horizon = 0;
  // At most ledger_time, and it never falls. It is 0 until the first frame of format version 4.
  Timestamp confirmed_time = 0;

  // Applies the header of a frame. Throws Error(invalid_argument) if `frame_time` precedes ledger_time.
  void advance_to(Timestamp frame_time, uint64_t duplicate_window_seconds, FormatVersion frame_version);
  // Applies a TimeReset, after the advance_to of its frame.
  void apply_reset(Timestamp reset_time);
  // Applies a disaster recovery, after the advance_to of its frame. The lost replicas may have answered
  // `expired` until then, so the jump to its time is confirmed, as far as the governors have signed it:
  // `first_term` is at least the time of `recovery prepare` in milliseconds.
  void apply_recovery(Term first_term);

  // Returns confirmed_time after a frame of format version 4 with `frame_time`, which is at least
  // ledger_time.
  Timestamp compute_confirmed_time(Timestamp frame_time) const;
  // A transfer whose created_at precedes this can never execute.
  Timestamp get_final_horizon() const {
    return confirmed_time == 0 ? retention_horizon : std::min(retention_horizon, confirmed_time);
  }

  bool operator==(const LedgerTime&) const = default;
};

}  // namespace lemark
