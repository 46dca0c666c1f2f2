#include "tools/bench/arrival_schedule.h"

#include <numeric>

namespace lemark {
namespace {

constexpr double slots_per_second = 10;
constexpr double burst_probability = 0.1;

}  // namespace

ArrivalSchedule::ArrivalSchedule(const BenchOptions& options, std::vector<MemberRate> rates,
                                 uint64_t burst_seed, size_t thread_index, size_t thread_count)
    : options_(options),
      rates_(std::move(rates)),
      burst_seed_(burst_seed),
      thread_count_(thread_count),
      arrival_index_(thread_index) {
  enter_slot(0);
}

std::optional<double> ArrivalSchedule::take_arrival(RandomGenerator& generator) {
  if (options_.burst_factor == 1 && options_.surge_rate == 0) {
    const auto index = static_cast<double>(std::exchange(arrival_index_, arrival_index_ + thread_count_));
    if (index >= std::round(slot_rate_ * options_.duration_seconds)) return std::nullopt;
    return index / slot_rate_;
  }
  while (seconds_ < options_.duration_seconds) {
    const double slot_end = static_cast<double>(slot_index_ + 1) / slots_per_second;
    seconds_ += std::exponential_distribution<>(slot_rate_ / static_cast<double>(thread_count_))(generator);
    if (seconds_ < std::min(slot_end, options_.duration_seconds)) return seconds_;
    // The distribution is memoryless, so the rest of the gap is drawn again at the next slot's rate.
    seconds_ = slot_end;
    enter_slot(slot_index_ + 1);
  }
  return std::nullopt;
}

void ArrivalSchedule::enter_slot(uint64_t slot_index) {
  slot_index_ = slot_index;
  const double surge_offset =
      static_cast<double>(slot_index) / slots_per_second - options_.surge_start_seconds;
  const bool is_surge = surge_offset >= 0 && surge_offset < options_.surge_duration_seconds;
  const double mean_factor = 1 + burst_probability * (options_.burst_factor - 1);
  RandomGenerator burst_generator(burst_seed_ + slot_index);
  std::vector<double> weights;
  for (const MemberRate& rate : rates_) {
    const bool is_burst = std::bernoulli_distribution(burst_probability)(burst_generator);
    weights.push_back(rate.base_rate * (is_burst ? options_.burst_factor : 1) / mean_factor +
                      (is_surge ? rate.surge_rate : 0));
  }
  slot_rate_ = std::accumulate(weights.begin(), weights.end(), 0.0);
  member_distribution_ = boost::random::discrete_distribution<size_t>(weights);
}

}  // namespace lemark
