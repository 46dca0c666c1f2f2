#pragma once

#include "ledger/ledger_time.h"

namespace lemark {

// A token bucket for confirmed_time, on the monotonic clock. While the wall clocks are ahead, a leader could
// otherwise split a jump into small advances, and so confirm a wrong time, which no reset can undo.
class ConfirmationPacer {
 public:
  static constexpr Duration max_frame_cost = max_confirmed_advance * confirmation_speed;
  // A leader leaves this much unused, so that its frames do not wait at a follower with fewer tokens.
  static constexpr Duration leader_reserve = max_frame_cost;
  static constexpr Duration capacity = std::chrono::minutes(5);
  static_assert(capacity > leader_reserve + max_frame_cost);

  explicit ConfirmationPacer(Duration now) : refill_time_(now) {}

  // Takes the tokens for a frame with `frame_time` that follows `time`. Returns false, and takes none, if
  // fewer than `reserve` would remain. A confirmed_time that was paid for is free, also after a rollback.
  bool try_take_tokens(const LedgerTime& time, Timestamp frame_time, Duration now, Duration reserve = {});

 private:
  Duration tokens_ = capacity;
  Duration refill_time_;
  Timestamp paid_time_ = 0;
};

}  // namespace lemark
