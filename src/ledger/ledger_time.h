#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <tuple>

#include "receipt/batch.h"
#include "receipt/format_version.h"

namespace lemark {

// How far created_at may exceed ledger time, and ledger time a follower's clock.
constexpr Duration max_clock_skew = std::chrono::seconds(5);
// A frame that advances ledger time by more is a jump, which adds nothing to confirmed_time.
constexpr Duration max_confirmed_advance = std::chrono::seconds(60);
// confirmed_time catches up with a jump by advancing this many times as fast as ledger time.
constexpr uint64_t confirmation_speed = 2;

// An advance of ledger time that may be a step of the clocks.
struct UnprovenJump {
  uint64_t length = 0;    // In microseconds. It is 0 in an unused slot.
  uint64_t deadline = 0;  // It is proven once FinalityState::running_time has passed this.

  static auto tie_fields(auto& self) { return std::tie(self.length, self.deadline); }
  bool operator==(const UnprovenJump&) const = default;
};

// What keeps `expired` and cancellations final across a disaster recovery, from format version 5 on.
//
// A recovery can lose a step of the clocks. So `expired` is answered only before expiry_horizon, which no
// jump raises until the ledger has run for a duplicate window after it. The transfer has then expired by
// correct clocks too. expiry_horizon <= final_horizon <= retention_horizon.
struct FinalityState {
  bool is_active = false;
  Timestamp final_horizon = 0;          // retention_horizon without the unconfirmed time. It never falls.
  Timestamp expiry_horizon = 0;         // The same without the unproven jumps.
  uint64_t running_time = 0;            // The sum of the advances that are no jumps, in microseconds.
  std::array<UnprovenJump, 8> jumps{};  // Oldest first. The last slot takes all further ones.
  // A payment that is dated up to this may have been cancelled in entries that a recovery has lost.
  Timestamp max_lost_created_at = 0;
  bool awaits_resumption = false;  // No member has resumed its payments since the last recovery.

  static auto tie_fields(auto& self) {
    return std::tie(self.is_active, self.final_horizon, self.expiry_horizon, self.running_time, self.jumps,
                    self.max_lost_created_at, self.awaits_resumption);
  }
  bool operator==(const FinalityState&) const = default;
};

// The times that execution derives from the log.
//
// A step of all clocks is indistinguishable from an outage, so ledger time can be wrong, and governors must
// be able to reset it. But a dropped reference record is gone, so only those before get_final_horizon() are
// dropped, which no jump raises above confirmed_time and no reset lowers.
struct LedgerTime {
  Timestamp ledger_time = 0;
  // The earliest created_at that can execute now. Only a reset lowers it, even if the duplicate window grows.
  Timestamp retention_horizon = 0;
  // At most ledger_time, and it never falls. It is 0 until the first frame of format version 4.
  Timestamp confirmed_time = 0;
  FinalityState finality;

  // Applies the header of a frame. Throws Error(invalid_argument) if `frame_time` precedes ledger_time.
  void advance_to(Timestamp frame_time, uint64_t duplicate_window_seconds, FormatVersion frame_version,
                  bool is_step = false);
  // Applies a TimeReset, after the advance_to of its frame.
  void apply_reset(Timestamp reset_time);
  // Applies a disaster recovery, after the advance_to of its frame. The lost replicas may have answered
  // `expired` until then, so the jump to its time is confirmed, as far as the governors have signed it:
  // `first_term` is at least the time of `recovery prepare` in milliseconds.
  void apply_recovery(Term first_term);

  // Returns confirmed_time after a frame of format version 4 with `frame_time`, which is at least
  // ledger_time.
  Timestamp compute_confirmed_time(Timestamp frame_time) const;
  // A transfer whose created_at precedes this can never execute on this branch of the ledger.
  Timestamp get_final_horizon() const {
    if (finality.is_active) return finality.final_horizon;
    return confirmed_time == 0 ? retention_horizon : std::min(retention_horizon, confirmed_time);
  }
  // Nor after a disaster recovery, from format version 5 on.
  Timestamp get_expiry_horizon() const {
    return finality.is_active ? finality.expiry_horizon : get_final_horizon();
  }

  // For a checksum.
  uint64_t sum_fields() const;
  bool operator==(const LedgerTime&) const = default;
};

}  // namespace lemark
