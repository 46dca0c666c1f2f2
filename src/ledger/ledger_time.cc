#include "ledger/ledger_time.h"

#include "common/error.h"
#include "common/memory_corruption.h"

namespace lemark {
namespace {

Timestamp compute_window_start(Timestamp ledger_time, uint64_t window_seconds) {
  constexpr uint64_t microseconds_per_second = 1'000'000;
  if (window_seconds > ledger_time / microseconds_per_second) return 0;
  return ledger_time - window_seconds * microseconds_per_second;
}

bool is_jump(uint64_t advance) { return advance > static_cast<uint64_t>(max_confirmed_advance.count()); }

void add_jump(FinalityState& finality, uint64_t length) {
  if (length == 0) return;
  UnprovenJump& slot = *std::ranges::find(finality.jumps.begin(), finality.jumps.end() - 1, uint64_t{0},
                                          &UnprovenJump::length);
  slot = {slot.length + length, UINT64_MAX};
}

// Returns the ledger time without the unproven jumps.
Timestamp compute_proven_time(const LedgerTime& time) {
  Timestamp proven_time = time.ledger_time;
  for (const UnprovenJump& jump : time.finality.jumps) proven_time -= jump.length;
  return proven_time;
}

void set_proven_time(LedgerTime& time, Timestamp proven_time) {
  time.finality.jumps = {};
  add_jump(time.finality, time.ledger_time - proven_time);
}

void remove_proven_jumps(FinalityState& finality, uint64_t window_seconds) {
  auto& jumps = finality.jumps;
  // The shortest window since a jump counts.
  const uint64_t deadline =
      UINT64_MAX - compute_window_start(UINT64_MAX - finality.running_time, window_seconds);
  for (UnprovenJump& jump : jumps) jump.deadline = std::min(jump.deadline, deadline);
  while (jumps.front().length != 0 && jumps.front().deadline < finality.running_time) {
    std::shift_left(jumps.begin(), jumps.end(), 1);
    jumps.back() = {};
  }
}

void raise_horizons(LedgerTime& time) {
  const auto compute_horizon = [&](Timestamp trusted_time) {
    return time.retention_horizon - std::min(time.retention_horizon, time.ledger_time - trusted_time);
  };
  FinalityState& finality = time.finality;
  finality.final_horizon = std::max(finality.final_horizon, compute_horizon(time.confirmed_time));
  finality.expiry_horizon =
      std::clamp(compute_horizon(compute_proven_time(time)), finality.expiry_horizon, finality.final_horizon);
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
                            FormatVersion frame_version, bool is_step) {
  if (frame_time < ledger_time) {
    throw_error(ErrorCode::invalid_argument, "ledger_time {} precedes the previous frame's {}", frame_time,
                ledger_time);
  }
  if (frame_version >= format_version_5 && !finality.is_active) {
    finality = {true, get_final_horizon(), get_final_horizon()};
    if (confirmed_time != 0) set_proven_time(*this, confirmed_time);
  }
  const uint64_t advance = ledger_time == 0 ? 0 : frame_time - ledger_time;
  if (frame_version >= format_version_4) confirmed_time = compute_confirmed_time(frame_time);
  ledger_time = frame_time;
  retention_horizon = std::max(retention_horizon, compute_window_start(frame_time, duplicate_window_seconds));
  if (!finality.is_active) return;
  if (is_step || is_jump(advance)) {
    add_jump(finality, advance);
  } else {
    finality.running_time += advance;
  }
  remove_proven_jumps(finality, duplicate_window_seconds);
  raise_horizons(*this);
}

void LedgerTime::apply_reset(Timestamp reset_time) {
  if (finality.is_active) {
    // Every transfer that has not expired can execute again.
    retention_horizon = finality.final_horizon;
    const Timestamp proven_time = std::min(compute_proven_time(*this), confirmed_time);
    ledger_time = confirmed_time;
    finality.max_lost_created_at = std::min<Timestamp>(
        finality.max_lost_created_at, std::max(confirmed_time, reset_time) + max_clock_skew.count());
    return set_proven_time(*this, proven_time);
  }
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
  const Timestamp recovery_time = milliseconds * microseconds_per_millisecond;
  confirmed_time = std::max(confirmed_time, recovery_time);
  if (!finality.is_active) return;
  set_proven_time(*this, std::max(compute_proven_time(*this), recovery_time));
  raise_horizons(*this);
  finality.max_lost_created_at =
      std::max<Timestamp>(finality.max_lost_created_at, confirmed_time + max_clock_skew.count());
  finality.awaits_resumption = true;
}

uint64_t LedgerTime::sum_fields() const {
  uint64_t sum = sum_words(ledger_time, retention_horizon, confirmed_time, finality.is_active,
                           finality.final_horizon, finality.expiry_horizon, finality.running_time,
                           finality.max_lost_created_at, finality.awaits_resumption);
  for (const UnprovenJump& jump : finality.jumps) sum += sum_words(jump.length, jump.deadline);
  return sum;
}

}  // namespace lemark
