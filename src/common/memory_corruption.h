#pragma once

// Checks of long-lived state in memory against hardware faults. They do not detect deliberate edits.

#include <algorithm>
#include <cstdint>
#include <stdexcept>
#include <string>

namespace lemark {

// The process must discard its memory and load the state from the disk. It is not an Error, so no handler of
// bad input catches it.
class MemoryCorruption : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_memory_corruption(const char* object_name) {
  throw MemoryCorruption(std::string(object_name) + " does not match its checksum");
}

inline void require_intact(bool is_intact, const char* object_name) {
  if (!is_intact) throw_memory_corruption(object_name);
}

// The sum modulo 2^64, which any change of one word changes. An update adds the sum of its differences, and
// so never makes a checksum match a corrupt value.
constexpr uint64_t sum_words(auto... words) { return (static_cast<uint64_t>(words) + ...); }

// The XOR of the four 16-bit parts of `word`.
constexpr uint16_t fold_word(uint64_t word) {
  word ^= word >> 32;
  return static_cast<uint16_t>(word ^ word >> 16);
}

// The positions [begin, end) of an array that one step of a scrub checks.
struct ScrubRange {
  static constexpr size_t max_size = 2048;

  // Consecutive values of `step_number` cover all `element_count` positions in turn.
  ScrubRange(uint64_t step_number, size_t element_count)
      : begin(step_number % (element_count / max_size + 1) * max_size),
        end(std::min(element_count, begin + max_size)) {}

  size_t begin;
  size_t end;
};

}  // namespace lemark
