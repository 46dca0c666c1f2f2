#include "ledger/ledger_time.h"

#include <utility>

#include "common/error.h"

namespace lemark {
namespace {

// At most `limit`.
uint64_t convert_to_microseconds(uint64_t seconds, uint64_t limit) {
  constexpr uint64_t microseconds_per_second = 1'000'000;
  return seconds > limit / microseconds_per_second ? limit : seconds * microseconds_per_second;
}

Timestamp compute_window_start(Timestamp ledger_time, uint64_t window_seconds) {
  return ledger_time - convert_to_microseconds(window_seconds, ledger_time);
}

bool is_jump(uint64_t advance) { return advance > static_cast<uint64_t>(max_confirmed_advance.count()); }

void advance_proven_time(LedgerTime& time, uint64_t advance, uint64_t window_seconds) {
  if (!is_jump(advance)) time.proven_time += advance;
  if (time.proven_time > time.pending_until) time.proven_time += std::exchange(time.pending_advance, 0);
  if (time.pending_advance != 0) return;
  time.pending_advance = time.ledger_time - time.proven_time;
  time.pending_until =
      time.proven_time + convert_to_microseconds(window_seconds, UINT64_MAX - time.proven_time);
}

void raise_horizons(LedgerTime& time) {
  const auto compute_horizon = [&](Timestamp trusted_time) {
    return time.retention_horizon - std::min(time.retention_horizon, time.ledger_time - trusted_time);
  };
  time.final_horizon = std::max(time.final_horizon, compute_horizon(time.confirmed_time));
  time.expiry_horizon =
      std::clamp(compute_horizon(time.proven_time), time.expiry_horizon, time.final_horizon);
}

}  // namespace

Timestamp LedgerTime::compute_confirmed_time(Timestamp frame_time) const {
  if (ledger_time == 0) return frame_time;
  const Timestamp base_time = confirmed_time == 0 ? ledger_time : confirmed_time;
  const uint64_t advance = frame_time - ledger_time;
  if (is_jump(advance)) return base_time;
  return base_time + std::min(frame_time - base_time, confirmation_speed * advance);
}

void LedgerTime::advance_to(Timestamp frame_time, uint64_t duplicate_window_seconds,
                            FormatVersion frame_version) {
  if (frame_time < ledger_time) {
    throw_error(ErrorCode::invalid_argument, "ledger_time {} precedes the previous frame's {}", frame_time,
                ledger_time);
  }
  if (frame_version >= format_version_4) {
    if (confirmed_time == 0) {
      if (ledger_time == 0) ledger_time = frame_time;
      proven_time = ledger_time;
      final_horizon = expiry_horizon = retention_horizon;
    }
    confirmed_time = compute_confirmed_time(frame_time);
  }
  const uint64_t advance = frame_time - std::exchange(ledger_time, frame_time);
  retention_horizon = std::max(retention_horizon, compute_window_start(frame_time, duplicate_window_seconds));
  if (confirmed_time == 0) return;
  advance_proven_time(*this, advance, duplicate_window_seconds);
  raise_horizons(*this);
}

void LedgerTime::apply_reset(Timestamp reset_time) {
  if (confirmed_time == 0) {
    // The rule of the frames that earlier releases stored.
    retention_horizon = std::min(retention_horizon, reset_time);
    ledger_time = std::min(ledger_time, reset_time);
    return;
  }
  ledger_time = confirmed_time;
  retention_horizon = final_horizon;
  proven_time = std::min(proven_time, ledger_time);
  pending_advance = 0;
}

void LedgerTime::apply_recovery(Term first_term, uint64_t duplicate_window_seconds) {
  if (confirmed_time == 0) return;
  constexpr uint64_t microseconds_per_millisecond = 1000;
  const uint64_t milliseconds = std::min(first_term.get_number(), ledger_time / microseconds_per_millisecond);
  recovery_time = std::max(recovery_time, milliseconds * microseconds_per_millisecond);
  confirmed_time = std::max(confirmed_time, recovery_time);
  proven_time = std::max(proven_time, recovery_time);
  pending_advance = 0;
  const Timestamp lost_horizon =
      std::min(retention_horizon, compute_window_start(recovery_time, duplicate_window_seconds));
  final_horizon = std::max(final_horizon, lost_horizon);
  expiry_horizon = std::max(expiry_horizon, lost_horizon);
}

}  // namespace lemark
