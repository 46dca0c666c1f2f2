#pragma once

#include <cstdint>

namespace lemark {

// Visits the positions of a growing list in passes. A pass covers those that exist at its start, so it ends
// however fast the list grows.
class ScrubCursor {
 public:
  // `seed` selects where a pass starts, so that restarts and replicas do not repeat the same positions.
  explicit ScrubCursor(uint64_t seed = 0) : seed_(seed) {}

  // Returns a position below `count`, which is the list's current size and not zero.
  uint64_t take_position(uint64_t count) {
    if (visited_count_ == pass_count_) {
      pass_count_ = count;
      visited_count_ = 0;
    }
    return (seed_ % pass_count_ + visited_count_++) % pass_count_ % count;
  }

 private:
  uint64_t seed_;
  uint64_t pass_count_ = 0;
  uint64_t visited_count_ = 0;
};

}  // namespace lemark
