#pragma once

#include <algorithm>
#include <optional>

#include "common/types.h"

namespace lemark {

// The rules of docs/execution.md on time. It shares no code with ledger/ledger_time.h.
struct TimeModel {
  Timestamp ledger_time = 0;
  Timestamp retention_horizon = 0;
  Timestamp confirmed_time = 0;
  std::optional<Timestamp> reset_time;  // It takes effect at the end of its frame.

  // A repetition for the same frame changes nothing.
  void start_frame(Timestamp frame_time, uint32_t frame_version) {
    constexpr Timestamp max_counted_advance = 60'000'000;
    if (frame_version >= 4) {
      if (confirmed_time == 0) confirmed_time = ledger_time != 0 ? ledger_time : frame_time;
      if (const Timestamp advance = frame_time - ledger_time; advance <= max_counted_advance)
        confirmed_time = std::min(frame_time, confirmed_time + 2 * advance);
    }
    ledger_time = frame_time;
  }

  void apply_recovery(uint64_t first_term) {
    if (confirmed_time != 0)
      confirmed_time = std::max(confirmed_time, std::min(first_term, ledger_time / 1000) * 1000);
  }

  void apply_reset() {
    if (!reset_time) return;
    ledger_time = confirmed_time != 0 ? confirmed_time : std::min(ledger_time, *reset_time);
    retention_horizon = std::min(retention_horizon, std::max(confirmed_time, *reset_time));
    reset_time.reset();
  }

  Timestamp get_final_horizon() const {
    return std::min(retention_horizon, confirmed_time != 0 ? confirmed_time : retention_horizon);
  }
};

}  // namespace lemark
