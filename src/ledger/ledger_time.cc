#include "ledger/ledger_time.h"

#include "common/error.h"

namespace lemark {
namespace {

Timestamp compute_window_start(Timestamp ledger_time, uint64_t window_seconds) {
  constexpr uint64_t microseconds_per_second = 1'000'000;
  if (window_seconds > ledger_time / microseconds_per_second) return 0;
  return ledger_time - window_seconds * microseconds_per_second;
}

}  // namespace

Timestamp LedgerTime::compute_confirmed_time(Timestamp frame_time) const {
  if (ledger_time == 0) return frame_time;
  const Timestamp base_time = confirmed_time == 0 ? ledger_time : confirmed_time;
  const uint64_t advance = frame_time - ledger_time;
  if (advance > static_cast<uint64_t>(max_confirmed_advance.count())) return base_time;
  return base_time + std::min(frame_time - base_time, confirmation_speed * advance);
}

void LedgerTime::advance_to(Timestamp frame_time, uint64_t duplicate_window_seconds,
                            FormatVersion frame_version) {
  if (frame_time < ledger_time) {
    throw_error(ErrorCode::invalid_argument, "ledger_time {} precedes the previous frame's {}", frame_time,
                ledger_time);
  }
  if (frame_version >= format_version_4) confirmed_time = compute_confirmed_time(frame_time);
  ledger_time = frame_time;
  retention_horizon = std::max(retention_horizon, compute_window_start(frame_time, duplicate_window_seconds));
}

void LedgerTime::apply_reset(Timestamp reset_time) {
  const Timestamp final_horizon = get_final_horizon();
  retention_horizon = std::min(retention_horizon, std::max(confirmed_time, reset_time));
  if (confirmed_time == 0) {
    // The rule of the frames that earlier releases stored.
    ledger_time = std::min(ledger_time, reset_time);
    return;
  }
  ledger_time = confirmed_time;
  LEMARK_CHECK(get_final_horizon() == final_horizon, "the reset has moved final_horizon from {} to {}",
               final_horizon, get_final_horizon());
}

void LedgerTime::apply_recovery(Term first_term) {
  if (confirmed_time == 0) return;
  constexpr uint64_t microseconds_per_millisecond = 1000;
  const uint64_t milliseconds = std::min(first_term.get_number(), ledger_time / microseconds_per_millisecond);
  confirmed_time = std::max(confirmed_time, milliseconds * microseconds_per_millisecond);
}

}  // namespace lemark
