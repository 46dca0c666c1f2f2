#include "protocol/ledger_clock.h"

#include <algorithm>
#include <utility>

#include "ledger/ledger.h"

namespace lemark {
namespace {

// A gap between two observations that exceeds the first is a pause if the wall clock shows it too, and
// otherwise a jump of the monotonic clock. A pause that exceeds the second is believed no more than a
// restart.
constexpr Duration max_regular_gap = std::chrono::seconds(1);
constexpr Duration max_counted_pause = std::chrono::minutes(1);
constexpr Duration member_activity_timeout = std::chrono::seconds(10);
constexpr uint64_t microseconds_per_second = 1'000'000;

// Returns 1 if `time` is nearer to `later_time`, -1 if it is about as near to `earlier_time`, and 0 if it is
// far before both, as that of an old transfer.
int cast_vote(Timestamp time, Timestamp earlier_time, Timestamp later_time) {
  const Timestamp radius = (later_time - earlier_time) / 2;
  if (time > earlier_time + radius) return 1;
  return time + radius >= earlier_time ? -1 : 0;
}

// A forward error of up to this size expires no new transfer.
Timestamp compute_harmless_lead(uint64_t duplicate_window_seconds) {
  return std::min(duplicate_window_seconds, max_timestamp / microseconds_per_second) *
         microseconds_per_second / 2;
}

}  // namespace

Duration LedgerClock::get_elapsed_time(Duration now) const {
  const Duration gap = now - last_observation_time_;
  return gap <= max_regular_gap ? elapsed_time_ + gap : elapsed_time_;
}

void LedgerClock::observe_times(Timestamp committed_time, Timestamp wall_time, Duration now) {
  const Duration gap = now - last_observation_time_;
  const Duration wall_gap(wall_time - std::exchange(last_wall_time_, wall_time));
  const bool is_pause = std::chrono::abs(wall_gap - gap) <= max_regular_gap;
  if (is_pause && gap > max_counted_pause) own_clock_.time += gap.count();
  elapsed_time_ = is_pause && gap <= max_counted_pause ? elapsed_time_ + gap : get_elapsed_time(now);
  last_observation_time_ = now;
  if (committed_time < committed_time_) {
    // Governors have reset ledger time, which refutes every earlier observation. The corrected clocks may
    // have yet to reach the new time.
    ledger_ = {std::min(committed_time, wall_time), elapsed_time_};
    own_clock_ = {wall_time, elapsed_time_};
    signed_clocks_ = {};
  } else if (committed_time > committed_time_ && committed_time > ledger_.extrapolate_to(elapsed_time_)) {
    // A frame's time may be that of slow clocks, so a lower one says nothing about the present.
    ledger_ = {committed_time, elapsed_time_};
  }
  committed_time_ = committed_time;
  if (std::chrono::abs(Duration(wall_time - ledger_.extrapolate_to(elapsed_time_))) <= max_clock_skew)
    own_clock_ = {wall_time, elapsed_time_};
}

void LedgerClock::observe_signed_time(Timestamp time, Duration now) {
  if (time > signed_clocks_.extrapolate_to(get_elapsed_time(now)))
    signed_clocks_ = {time, get_elapsed_time(now)};
}

// The elapsed ledger time has no allowance, which a bad leader could gain again with every commit.
Timestamp LedgerClock::get_max_frame_time(Timestamp wall_time, Duration now) const {
  const Duration elapsed_time = get_elapsed_time(now);
  const Timestamp clock_time =
      std::max({wall_time, get_own_time(now), signed_clocks_.extrapolate_to(elapsed_time)});
  return std::max<Timestamp>(clock_time + max_clock_skew.count(), ledger_.extrapolate_to(elapsed_time));
}

void LedgerClock::record_member_times(std::span<const MemberTime> member_times) {
  for (const auto& [member, time] : member_times) members_[member] = {time, elapsed_time_};
  if (!member_times.empty()) last_vote_time_ = elapsed_time_;
}

Timestamp LedgerClock::get_expected_time(const VoterTimes& voters, uint64_t duplicate_window_seconds,
                                         Duration now) const {
  const Timestamp own_time = get_own_time(now);
  const Timestamp expected_time = ledger_.extrapolate_to(get_elapsed_time(now));
  // Only the own clock shows how long this replica was down or paused.
  if (own_time > expected_time + compute_harmless_lead(duplicate_window_seconds)) return expected_time;
  return std::max(expected_time, std::min(own_time, voters.majority_time));
}

int LedgerClock::count_votes(Timestamp earlier_time, Timestamp later_time, Duration start_time,
                             Duration now) const {
  const Duration elapsed_time = get_elapsed_time(now);
  int margin = 0;
  for (const auto& [name, member] : members_) {
    if (member.elapsed_time >= start_time)
      margin += cast_vote(member.extrapolate_to(elapsed_time), earlier_time, later_time);
  }
  return margin;
}

int LedgerClock::count_last_votes(Timestamp earlier_time, Timestamp later_time, Duration now) const {
  return count_votes(earlier_time, later_time, last_vote_time_ - member_activity_timeout, now);
}

Timestamp LedgerClock::select_frame_time(const VoterTimes& voters, std::span<const MemberTime> member_times,
                                         uint64_t duplicate_window_seconds, Duration now) {
  record_member_times(member_times);
  const Timestamp harmless_lead = compute_harmless_lead(duplicate_window_seconds);
  if (committed_time_ == 0) {
    // confirmed_time starts at the first time, so no reset can correct it. The minimum of max_age admits a
    // transfer that has waited for a leader for longer than a short duplicate window.
    const Timestamp max_age = std::max<Timestamp>(harmless_lead, max_confirmed_advance.count());
    const auto confirms_clocks = [&](const MemberTime& member) {
      return member.time <= voters.majority_time + max_clock_skew.count() &&
             member.time + max_age >= voters.majority_time;
    };
    return std::ranges::any_of(member_times, confirms_clocks) ? voters.majority_time : 0;
  }
  const Timestamp own_time = get_own_time(now);
  const Timestamp expected_time = get_expected_time(voters, duplicate_window_seconds, now);
  const Timestamp earlier_time = std::min(expected_time, voters.majority_time);
  const Timestamp later_time = std::max(expected_time, voters.majority_time);
  if (Duration(later_time - earlier_time) <= max_clock_skew) return voters.majority_time;
  // Each advance of a wrong time also advances confirmed_time, so the later time needs a transfer that asks
  // for it.
  const auto needs_later_time = [&](const MemberTime& member) {
    return cast_vote(member.time, earlier_time, later_time) > 0;
  };
  if (std::ranges::none_of(member_times, needs_later_time)) return earlier_time;
  int margin = count_votes(earlier_time, later_time, get_elapsed_time(now) - member_activity_timeout, now);
  // An outage advances every clock. So this replica's vote opposes a jump that only governors could undo, if
  // neither its own time nor some voter's clock has made it.
  if (voters.majority_time > expected_time + harmless_lead &&
      cast_vote(own_time, earlier_time, later_time) < 0 &&
      cast_vote(voters.earliest_time, earlier_time, later_time) < 0)
    --margin;
  return margin > 0 ? later_time : earlier_time;
}

}  // namespace lemark
