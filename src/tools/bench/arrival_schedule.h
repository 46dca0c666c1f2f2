#pragma once

#include <boost/random/discrete_distribution.hpp>

#include "tools/bench/options.h"

namespace lemark {

// One member's mean transfers per second.
struct MemberRate {
  double base_rate = 0;
  double surge_rate = 0;  // In addition, during the surge.
};

// The send times of one of `thread_count` threads. Without bursts and a surge they are evenly spaced.
// Otherwise they are a Poisson process, in which each member has options.burst_factor times its usual rate
// in a random tenth of the 100 ms slots. Threads with the same `burst_seed` agree on those slots.
class ArrivalSchedule {
 public:
  ArrivalSchedule(const BenchOptions& options, std::vector<MemberRate> rates, uint64_t burst_seed,
                  size_t thread_index, size_t thread_count);

  // Seconds from the start, or nullopt at the end of the schedule.
  std::optional<double> take_arrival(RandomGenerator& generator);
  // An index into `rates`, in proportion to the members' rates at the time of the last arrival.
  size_t select_member(RandomGenerator& generator) const { return member_distribution_(generator); }

 private:
  void enter_slot(uint64_t slot_index);

  const BenchOptions& options_;
  const std::vector<MemberRate> rates_;
  const uint64_t burst_seed_;
  const size_t thread_count_;
  uint64_t arrival_index_;
  uint64_t slot_index_ = 0;
  double slot_rate_ = 0;
  double seconds_ = 0;
  boost::random::discrete_distribution<size_t> member_distribution_;
};

}  // namespace lemark
