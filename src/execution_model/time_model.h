#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/types.h"

namespace lemark {

// The rules of docs/execution.md on time. It shares no code with ledger/ledger_time.h.
struct TimeModel {
  Timestamp ledger_time = 0;
  Timestamp retention_horizon = 0;
  Timestamp confirmed_time = 0;
  Timestamp final_horizon = 0;
  Timestamp proven_time = 0;
  Timestamp pending_advance = 0;
  Timestamp pending_until = 0;
  Timestamp expiry_horizon = 0;
  Timestamp recovery_time = 0;
  // These take effect at the end of their frame.
  std::optional<Timestamp> reset_time;
  std::optional<uint64_t> replaced_window_seconds;  // Of the configuration before a disaster recovery.
  bool is_frame_finished = true;

  // A repetition for the same frame changes nothing.
  void start_frame(Timestamp frame_time, uint32_t frame_version) {
    constexpr Timestamp max_counted_advance = 60'000'000;
    if (frame_version >= 4) {
      if (confirmed_time == 0) {
        proven_time = confirmed_time = ledger_time != 0 ? ledger_time : frame_time;
        expiry_horizon = final_horizon = retention_horizon;
      }
      if (const Timestamp advance = frame_time - ledger_time; advance <= max_counted_advance) {
        confirmed_time = std::min(frame_time, confirmed_time + 2 * advance);
        proven_time += advance;
      }
    }
    ledger_time = frame_time;
    is_frame_finished = false;
  }

  void record_recovery(uint64_t first_term, uint64_t previous_window_seconds) {
    if (confirmed_time == 0) return;
    recovery_time = std::max(recovery_time, std::min(first_term, ledger_time / 1000) * 1000);
    replaced_window_seconds = previous_window_seconds;
  }

  // A repetition for the same frame changes nothing.
  void finish_frame(uint64_t window_seconds) {
    if (std::exchange(is_frame_finished, true)) return;
    retention_horizon = std::max(retention_horizon, subtract_seconds(ledger_time, window_seconds));
    if (confirmed_time != 0) {
      prove_jumps(window_seconds);
      raise_horizons(subtract_lead(confirmed_time), subtract_lead(proven_time));
    }
    if (replaced_window_seconds) {
      confirmed_time = std::max(confirmed_time, recovery_time);
      proven_time = std::max(proven_time, recovery_time);
      pending_advance = 0;
      const Timestamp horizon =
          subtract_seconds(recovery_time, std::min(window_seconds, *replaced_window_seconds));
      raise_horizons(horizon, horizon);
    }
    if (reset_time && confirmed_time != 0) {
      ledger_time = confirmed_time;
      retention_horizon = final_horizon;
      proven_time = std::min(proven_time, confirmed_time);
      pending_advance = 0;
    } else if (reset_time) {
      ledger_time = std::min(ledger_time, *reset_time);
      retention_horizon = std::min(retention_horizon, *reset_time);
    }
    reset_time.reset();
    replaced_window_seconds.reset();
  }

  Timestamp get_final_horizon() const { return confirmed_time != 0 ? final_horizon : retention_horizon; }
  Timestamp get_expiry_horizon() const { return confirmed_time != 0 ? expiry_horizon : retention_horizon; }

  static Timestamp subtract_seconds(Timestamp time, uint64_t seconds) {
    return seconds <= time / 1'000'000 ? time - seconds * 1'000'000 : 0;
  }

 private:
  void prove_jumps(uint64_t window_seconds) {
    if (pending_advance != 0 && proven_time <= pending_until) return;
    proven_time += pending_advance;
    pending_advance = ledger_time - proven_time;
    pending_until = UINT64_MAX - subtract_seconds(UINT64_MAX - proven_time, window_seconds);
  }

  // Returns retention_horizon minus the lead of ledger_time over `time`.
  Timestamp subtract_lead(Timestamp time) const {
    return std::max(retention_horizon + time, ledger_time) - ledger_time;
  }

  void raise_horizons(Timestamp confirmed_horizon, Timestamp proven_horizon) {
    final_horizon = std::max(final_horizon, std::min(retention_horizon, confirmed_horizon));
    expiry_horizon = std::max(expiry_horizon, std::min(final_horizon, proven_horizon));
  }
};

}  // namespace lemark
