#pragma once

#include <algorithm>
#include <span>
#include <unordered_map>

#include "ledger/batch_summary.h"

namespace lemark {

// What the voters' clocks show.
struct VoterTimes {
  Timestamp majority_time = 0;  // The latest that a majority has reached, or 0 if too few clocks are known.
  Timestamp earliest_time = 0;
};

// Keeps ledger time right when a majority's clocks step. Following a forward step would make every later
// transfer too old until governors reset it, and after a backward step they would all be in the future.
//
// There are three sources of time: the majority's clocks, the time that has elapsed since the last commit,
// and the members' signed times. If the first two disagree, each recently active member votes for the nearer
// one. A frame gets one of those two, so no member can choose a time, and none wins against another.
// A ledger without a time has no elapsed time, so the other two sources must agree.
//
// Each `now` is a time of the monotonic clock.
class LedgerClock {
 public:
  LedgerClock(Timestamp wall_time, Duration now)
      : last_observation_time_(now), last_wall_time_(wall_time), own_clock_{wall_time} {}

  // Call these in every role: the first regularly, and the second for each new frame.
  void observe_times(Timestamp committed_time, Timestamp wall_time, Duration now);
  void record_member_times(std::span<const MemberTime> member_times);
  // `time` is one that the signed readings of a majority have reached, or 0.
  void observe_signed_time(Timestamp time, Duration now);
  // The time of this replica's clock, without the steps that no committed frame has followed.
  Timestamp get_own_time(Duration now) const { return own_clock_.extrapolate_to(get_elapsed_time(now)); }
  // The latest time that a follower accepts in an uncertified frame.
  Timestamp get_max_frame_time(Timestamp wall_time, Duration now) const;
  // Returns the time for a frame with `member_times`, or 0 if the frame must not advance ledger time.
  Timestamp select_frame_time(const VoterTimes& voters, std::span<const MemberTime> member_times,
                              uint64_t duplicate_window_seconds, Duration now);
  // Returns the time that has elapsed since the last commit, added to its ledger time.
  Timestamp get_expected_time(const VoterTimes& voters, uint64_t duplicate_window_seconds,
                              Duration now) const;
  // The votes for `later_time`, minus those for `earlier_time`, of the members that were active last.
  int count_last_votes(Timestamp earlier_time, Timestamp later_time, Duration now) const;

 private:
  struct Observation {
    Timestamp time = 0;
    Duration elapsed_time{};

    Timestamp extrapolate_to(Duration later_time) const { return time + (later_time - elapsed_time).count(); }
  };

  // Since the start, with short pauses, and without jumps of the monotonic clock.
  Duration get_elapsed_time(Duration now) const;
  // Of the members that have been active since the elapsed time `start_time`.
  int count_votes(Timestamp earlier_time, Timestamp later_time, Duration start_time, Duration now) const;

  Duration last_observation_time_;
  Timestamp last_wall_time_;
  Duration elapsed_time_{};  // At last_observation_time_.
  Timestamp committed_time_ = 0;
  Observation own_clock_;
  Observation signed_clocks_;
  Observation ledger_;  // The committed time that extrapolates to the latest time.
  std::unordered_map<std::string, Observation> members_;  // The last MemberTime of each.
  Duration last_vote_time_{};                             // The latest elapsed_time in members_.
};

}  // namespace lemark
