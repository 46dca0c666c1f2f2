#include "protocol/ledger_clock.h"

#include <algorithm>
#include <unordered_set>

#include "ledger/ledger.h"

namespace lemark {
namespace {

// A step up to a quarter of the duplicate window, but at most this, is followed without confirmation.
constexpr Duration max_unconfirmed_step = std::chrono::minutes(1);
constexpr Duration member_activity_timeout = std::chrono::seconds(10);
constexpr uint64_t microseconds_per_second = 1'000'000;

}  // namespace

std::vector<MemberTime> list_member_times(std::span<const SharedBatch> batches) {
  std::vector<MemberTime> member_times;
  std::unordered_set<std::string_view> members;
  for (auto batch = batches.rbegin(); batch != batches.rend(); ++batch) {
    if (!members.insert((*batch)->member).second) continue;
    Timestamp time = 0;
    for (const BatchItem& item : (*batch)->items) time = std::max(time, item.fields.created_at);
    member_times.push_back({std::string((*batch)->member), std::min(time, max_timestamp)});
  }
  return member_times;
}

void LedgerClock::observe_times(Timestamp ledger_time, Timestamp wall_time, Duration now) {
  if (ledger_time == ledger_.time) return;
  ledger_ = {ledger_time, now};
  if (std::chrono::abs(Duration(wall_time - ledger_time)) <= max_clock_skew) own_clock_ = {wall_time, now};
}

// After an outage of less than half the window, even a clock that was wrong at the start expires no new
// transfer.
Timestamp LedgerClock::get_expected_time(uint64_t window_microseconds, Duration now) const {
  const Timestamp ledger_time = ledger_.extrapolate_to(now);
  const Timestamp own_time = get_own_time(now);
  return own_time <= ledger_time + window_microseconds / 2 ? std::max(own_time, ledger_time) : ledger_time;
}

// One member whose clock has made the same step must not expire the others' transfers.
Timestamp LedgerClock::get_confirmed_time(uint64_t window_microseconds, Duration now) const {
  std::vector<Timestamp> times;
  for (const auto& [name, member] : members_) {
    if (now - member.running_time <= member_activity_timeout) times.push_back(member.time);
  }
  std::ranges::sort(times);
  if (times.empty()) return 0;
  return *std::prev(std::ranges::upper_bound(times, times[times.size() / 2] + window_microseconds / 2));
}

Timestamp LedgerClock::select_frame_time(Timestamp majority_time, std::span<const MemberTime> member_times,
                                         uint64_t duplicate_window_seconds, Duration now) {
  for (const auto& [member, time] : member_times) members_[member] = {time, now};
  const uint64_t window =
      std::min(duplicate_window_seconds, max_timestamp / microseconds_per_second) * microseconds_per_second;
  const Duration max_step = std::clamp(Duration(window / 4), max_clock_skew, max_unconfirmed_step);
  const Timestamp expected_time = get_expected_time(window, now);
  if (ledger_.time == 0) return majority_time;
  if (majority_time <= expected_time + max_step.count()) {
    const Timestamp elapsed_time =
        std::min({ledger_.extrapolate_to(now), get_own_time(now), get_confirmed_time(window, now)});
    return std::max(majority_time, elapsed_time);
  }

  return std::min(majority_time, std::max(expected_time, get_confirmed_time(window, now)));
}

}  // namespace lemark
