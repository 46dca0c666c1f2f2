#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "common/types.h"

namespace lemark::simulation {

// The IDs in `set`, in ascending order.
inline std::vector<ReplicaId> list_replica_ids(ReplicaSet set) {
  std::vector<ReplicaId> ids;
  for (; set != 0; set &= set - 1) ids.push_back(static_cast<ReplicaId>(std::countr_zero(set)));
  return ids;
}

// Seeded random numbers. It avoids the standard distributions, whose results differ between libraries.
// All ranges are inclusive.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  uint64_t draw_number() { return engine_(); }
  uint64_t draw_in_range(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_number() % (maximum - minimum + 1);
  }
  // Each power of two in the range is about equally likely. Requires minimum >= 1.
  uint64_t draw_log_uniform(uint64_t minimum, uint64_t maximum) {
    const uint64_t lower = minimum << draw_in_range(0, std::bit_width(maximum / minimum) - 1);
    return draw_in_range(lower, std::min(maximum, 2 * lower - 1));
  }
  bool draw_percent(uint64_t percent) { return percent != 0 && draw_in_range(1, 100) <= percent; }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_in_range(minimum.count(), maximum.count()));
  }
  Duration draw_log_duration(Duration minimum, Duration maximum) {
    return Duration(draw_log_uniform(minimum.count(), maximum.count()));
  }

  template <typename Container>
  const auto& draw_element(const Container& elements) {
    return *std::next(std::begin(elements), static_cast<ptrdiff_t>(draw_number() % std::size(elements)));
  }
  ReplicaId draw_replica(ReplicaSet set) { return draw_element(list_replica_ids(set)); }
  ReplicaSet draw_subset(ReplicaSet set, int member_count) {
    while (std::popcount(set) > member_count) set &= ~to_replica_set(draw_replica(set));
    return set;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace lemark::simulation
