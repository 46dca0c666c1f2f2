#include "protocol/confirmation_pacer.h"

#include <utility>

namespace lemark {

bool ConfirmationPacer::try_take_tokens(const LedgerTime& time, Timestamp frame_time, Duration now,
                                        Duration reserve) {
  if (time.confirmed_time == 0 || frame_time <= time.ledger_time) return true;
  // The surplus covers a monotonic clock that is slower than the majority's wall clocks.
  constexpr int drift_divisor = 128;
  const Duration elapsed_time = now - std::exchange(refill_time_, now);
  tokens_ = std::min<Duration>(capacity,
                               tokens_ + elapsed_time * confirmation_speed + elapsed_time / drift_divisor);

  const Timestamp confirmed_time = time.compute_confirmed_time(frame_time);
  paid_time_ = std::max(paid_time_, time.confirmed_time);
  if (confirmed_time <= paid_time_) return true;
  const Duration cost(confirmed_time - paid_time_);
  if (cost + reserve > tokens_) return false;
  tokens_ -= cost;
  paid_time_ = confirmed_time;
  return true;
}

}  // namespace lemark
