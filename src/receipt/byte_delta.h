#pragma once

// Encodes bytes as copies from a similar base, and literals.

#include <tuple>

#include "common/bytes.h"

namespace lemark {

// Stands for `literal`, followed by `size` bytes of the base from `offset`.
struct DeltaPart {
  ByteView literal;
  uint32_t offset = 0;
  uint32_t size = 0;

  static auto tie_fields(auto& self) { return std::tie(self.literal, self.offset, self.size); }
};

// The literals point into `target`. A copy starts at a multiple of `stride`, which trades size for time.
std::vector<DeltaPart> compute_delta(ByteView base, ByteView target, size_t stride = 1);
// Throws Error(invalid_argument) if a copy is outside `base`, or the result exceeds `max_bytes`.
Bytes apply_delta(ByteView base, std::span<const DeltaPart> parts, size_t max_bytes);

}  // namespace lemark
