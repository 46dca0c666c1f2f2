#pragma once

#include <span>
#include <unordered_map>

#include "receipt/batch.h"

namespace lemark {

struct MemberTime {
  std::string member;
  Timestamp time = 0;  // The latest created_at in the member's last batch.
};
std::vector<MemberTime> list_member_times(std::span<const SharedBatch> batches);

// Keeps ledger time right when a majority's clocks step. Following a forward step would make every later
// transfer expire, since ledger time never falls, and after a backward step they would all be in the future.
// So where the clocks disagree with the time that has elapsed on this replica, the members' signed times
// decide.
//
// Each `now` is a time of the RunningClock, which no step of a host's clocks advances.
class LedgerClock {
 public:
  LedgerClock(Timestamp wall_time, Duration now) : own_clock_{wall_time, now} {}

  // Call it regularly in every role.
  void observe_times(Timestamp ledger_time, Timestamp wall_time, Duration now);
  // The time of this replica's clock, without the steps since it last agreed with ledger time.
  Timestamp get_own_time(Duration now) const { return own_clock_.extrapolate_to(now); }
  // Returns the time for a frame with `member_times`. A majority's clocks have reached `majority_time`.
  Timestamp select_frame_time(Timestamp majority_time, std::span<const MemberTime> member_times,
                              uint64_t duplicate_window_seconds, Duration now);

 private:
  struct Observation {
    Timestamp time = 0;
    Duration running_time{};

    Timestamp extrapolate_to(Duration now) const { return time + (now - running_time).count(); }
  };

  Timestamp get_expected_time(uint64_t window_microseconds, Duration now) const;
  // The latest time of a recently active member that is at most half the window after their median, or 0.
  Timestamp get_confirmed_time(uint64_t window_microseconds, Duration now) const;

  Observation own_clock_;
  Observation ledger_;
  std::unordered_map<std::string, Observation> members_;  // The last MemberTime of each.
};

}  // namespace lemark
