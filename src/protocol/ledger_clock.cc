#include "protocol/ledger_clock.h"

#include <algorithm>
#include <utility>

#include "ledger/ledger.h"

namespace lemark {
namespace {

// A gap between two observations that exceeds the first is a pause or a jump of the monotonic clock. It
// counts as a pause if it is within the second, and the wall clock shows it too.
constexpr Duration max_regular_gap = std::chrono::seconds(1);
constexpr Duration max_counted_pause = std::chrono::minutes(1);
constexpr Duration member_activity_timeout = std::chrono::seconds(10);
constexpr uint64_t microseconds_per_second = 1'000'000;

}  // namespace

std::vector<MemberTime> list_member_times(std::span<const SharedBatch> batches) {
  std::vector<MemberTime> member_times;
  std::unordered_map<std::string_view, size_t> offsets;
  for (const SharedBatch& batch : batches) {
    const auto [entry, is_new] = offsets.try_emplace(batch->member, member_times.size());
    if (is_new) member_times.push_back({std::string(batch->member)});
    Timestamp& time = member_times[entry->second].time;
    for (const BatchItem& item : batch->items)
      time = std::max(time, std::min(item.fields.created_at, max_timestamp));
  }
  return member_times;
}

Duration LedgerClock::get_elapsed_time(Duration now) const {
  const Duration gap = now - last_observation_time_;
  return gap <= max_regular_gap ? elapsed_time_ + gap : elapsed_time_;
}

void LedgerClock::observe_times(Timestamp committed_time, Timestamp wall_time, Duration now) {
  const Duration gap = now - last_observation_time_;
  const Duration wall_gap(wall_time - std::exchange(last_wall_time_, wall_time));
  const bool is_pause = gap <= max_counted_pause && std::chrono::abs(wall_gap - gap) <= max_regular_gap;
  elapsed_time_ = is_pause ? elapsed_time_ + gap : get_elapsed_time(now);
  last_observation_time_ = now;
  if (committed_time < committed_time_) {
    // Governors have reset ledger time, which refutes every earlier observation. The corrected clocks may
    // have yet to reach the new time.
    ledger_ = {std::min(committed_time, wall_time), elapsed_time_};
    own_clock_ = {wall_time, elapsed_time_};
    signed_clocks_ = {};
  } else if (committed_time > committed_time_ && committed_time > ledger_.extrapolate_to(elapsed_time_)) {
    // A frame's time may be capped by its transfers, so a lower one says nothing about the present.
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
}

// After an outage of less than half the window, even a clock that was wrong at the start expires no new
// transfer.
Timestamp LedgerClock::get_expected_time(uint64_t window_microseconds, Duration now) const {
  const Timestamp ledger_time = ledger_.extrapolate_to(get_elapsed_time(now));
  const Timestamp own_time = get_own_time(now);
  return own_time <= ledger_time + window_microseconds / 2 ? std::max(own_time, ledger_time) : ledger_time;
}

// Half of the members, whose clocks have made the same step, must not expire the others' transfers.
Timestamp LedgerClock::get_confirmed_time(Timestamp max_lead, Timestamp base_time,
                                          bool includes_inactive) const {
  const auto is_active = [this](const Observation& member) {
    return elapsed_time_ - member.elapsed_time <= member_activity_timeout;
  };
  std::vector<Timestamp> times;
  for (const auto& [name, member] : members_) {
    if (includes_inactive || is_active(member)) times.push_back(member.time);
  }
  if (times.empty()) return 0;
  std::ranges::sort(times);
  const Timestamp max_time = std::max(base_time, times[(times.size() - 1) / 2]) + max_lead;
  Timestamp confirmed_time = 0;
  for (const auto& [name, member] : members_) {
    if (is_active(member) && member.time <= max_time) confirmed_time = std::max(confirmed_time, member.time);
  }
  return confirmed_time;
}

Timestamp LedgerClock::select_frame_time(const VoterTimes& voters, std::span<const MemberTime> member_times,
                                         uint64_t duplicate_window_seconds, Duration now) {
  const auto [majority_time, spare_time, earliest_time] = voters;
  record_member_times(member_times);
  if (committed_time_ == 0) return majority_time;
  const uint64_t window =
      std::min(duplicate_window_seconds, max_timestamp / microseconds_per_second) * microseconds_per_second;
  const Timestamp expected_time = get_expected_time(window, now);
  // Replicas whose clocks have not stepped would hold back a later frame.
  if (majority_time > expected_time + max_clock_skew.count()) {
    // An outage advances every clock, so one that lags shows a step, however long the other members are idle.
    const bool is_step = earliest_time <= expected_time + window / 2;
    // expected_time follows each confirmed created_at, so it is the base of the next limit only as far as an
    // unstepped clock has reached it.
    const Timestamp own_time = get_own_time(now);
    const Timestamp base_time = std::max(own_time <= expected_time ? own_time : 0,
                                         is_step ? std::min(earliest_time, expected_time) : 0);
    Timestamp confirmed_time = get_confirmed_time(window / 2, base_time, is_step);
    // The only member since the start is its own median, which does not refute an unstepped own clock.
    // One that lags by more than that member could have advanced expected_time is slow, and is no base.
    const bool is_own_clock_slow = own_time + window / 2 + max_clock_skew.count() < expected_time;
    if (is_step && own_time <= expected_time && members_.size() == 1 &&
        confirmed_time > (is_own_clock_slow ? expected_time : base_time) + window / 2)
      confirmed_time = 0;
    // If a bare majority has stepped, one failure would leave a frame with its time uncommitted for good. The
    // step may be a correction, so idle members must not hold it back.
    if (std::chrono::abs(Duration(spare_time - expected_time)) <= max_clock_skew)
      confirmed_time =
          std::min(confirmed_time, get_confirmed_time(0, expected_time, /*includes_inactive=*/false));
    return std::min(majority_time, std::max(expected_time, confirmed_time));
  }

  Timestamp latest_created_at = 0;
  for (const MemberTime& member_time : member_times)
    latest_created_at = std::max(latest_created_at, member_time.time);
  return std::max(majority_time, std::min(ledger_.extrapolate_to(get_elapsed_time(now)), latest_created_at));
}

}  // namespace lemark
