#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "common/types.h"

namespace lemark {

// The rules of docs/execution.md on time. It shares no code with ledger/ledger_time.h.
struct TimeModel {
  struct Jump {
    Timestamp length = 0;
    Timestamp deadline = 0;  // In running time.
  };

  Timestamp ledger_time = 0;
  Timestamp retention_horizon = 0;
  Timestamp confirmed_time = 0;
  // Of format version 5.
  bool has_version_5 = false;
  Timestamp final_horizon = 0;
  Timestamp expiry_horizon = 0;
  Timestamp running_time = 0;
  std::vector<Jump> unproven_jumps;
  Timestamp max_lost_created_at = 0;
  bool awaits_resumption = false;
  // These take effect at the end of their frame.
  std::optional<Timestamp> reset_time;
  std::optional<uint64_t> recovery_term;
  bool is_frame_finished = true;

  // A repetition for the same frame changes nothing.
  void start_frame(Timestamp frame_time, uint32_t frame_version, bool is_step = false) {
    constexpr Timestamp max_counted_advance = 60'000'000;
    if (frame_version >= 5 && !has_version_5) {
      expiry_horizon = final_horizon = get_final_horizon();
      has_version_5 = true;
      if (confirmed_time != 0) add_jump(ledger_time - confirmed_time);
    }
    const Timestamp advance = ledger_time != 0 ? frame_time - ledger_time : 0;
    if (frame_version >= 4) {
      if (confirmed_time == 0) confirmed_time = ledger_time != 0 ? ledger_time : frame_time;
      if (advance <= max_counted_advance) confirmed_time = std::min(frame_time, confirmed_time + 2 * advance);
    }
    if (has_version_5 && (is_step || advance > max_counted_advance)) {
      add_jump(advance);
    } else if (has_version_5) {
      running_time += advance;
    }
    ledger_time = frame_time;
    is_frame_finished = false;
  }

  // A repetition for the same frame changes nothing.
  void finish_frame(uint64_t window_seconds) {
    if (std::exchange(is_frame_finished, true)) return;
    retention_horizon = std::max(retention_horizon, subtract_seconds(ledger_time, window_seconds));
    for (Jump& jump : unproven_jumps)
      jump.deadline =
          std::min(jump.deadline, UINT64_MAX - subtract_seconds(UINT64_MAX - running_time, window_seconds));
    std::erase_if(unproven_jumps, [this](const Jump& jump) { return jump.deadline < running_time; });
    raise_horizons();
    if (recovery_term && confirmed_time != 0)
      apply_recovery(std::min(*recovery_term, ledger_time / 1000) * 1000);
    if (reset_time) apply_reset(*reset_time);
    reset_time.reset();
    recovery_term.reset();
  }

  Timestamp get_final_horizon() const {
    if (has_version_5) return final_horizon;
    return std::min(retention_horizon, confirmed_time != 0 ? confirmed_time : retention_horizon);
  }
  Timestamp get_expiry_horizon() const { return has_version_5 ? expiry_horizon : get_final_horizon(); }

 private:
  static constexpr Timestamp max_created_at_lead = 5'000'000;

  static Timestamp subtract_seconds(Timestamp time, uint64_t seconds) {
    return seconds <= time / 1'000'000 ? time - seconds * 1'000'000 : 0;
  }

  Timestamp sum_jumps() const {
    Timestamp sum = 0;
    for (const Jump& jump : unproven_jumps) sum += jump.length;
    return sum;
  }

  void add_jump(Timestamp length) {
    constexpr size_t max_jump_count = 8;
    if (length == 0) return;
    if (unproven_jumps.size() < max_jump_count) unproven_jumps.emplace_back();
    unproven_jumps.back() = {unproven_jumps.back().length + length, UINT64_MAX};
  }

  void replace_jumps(Timestamp length) {
    unproven_jumps.clear();
    add_jump(length);
  }

  void raise_horizons() {
    if (!has_version_5) return;
    const auto subtract_lead = [this](Timestamp lead) { return std::max(retention_horizon, lead) - lead; };
    final_horizon = std::max(final_horizon, subtract_lead(ledger_time - confirmed_time));
    expiry_horizon = std::max(expiry_horizon, std::min(final_horizon, subtract_lead(sum_jumps())));
  }

  void apply_recovery(Timestamp time) {
    confirmed_time = std::max(confirmed_time, time);
    if (!has_version_5) return;
    replace_jumps(std::min(sum_jumps(), ledger_time - time));
    raise_horizons();
    max_lost_created_at = std::max(max_lost_created_at, confirmed_time + max_created_at_lead);
    awaits_resumption = true;
  }

  void apply_reset(Timestamp time) {
    if (has_version_5) {
      const Timestamp removed_time = ledger_time - confirmed_time;
      replace_jumps(std::max(sum_jumps(), removed_time) - removed_time);
      max_lost_created_at =
          std::min(max_lost_created_at, std::max(confirmed_time, time) + max_created_at_lead);
    }
    ledger_time = confirmed_time != 0 || has_version_5 ? confirmed_time : std::min(ledger_time, time);
    retention_horizon =
        has_version_5 ? final_horizon : std::min(retention_horizon, std::max(confirmed_time, time));
  }
};

}  // namespace lemark
