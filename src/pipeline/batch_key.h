#pragma once

#include "common/codec.h"
#include "ledger/batch_summary.h"

namespace lemark {

struct BatchKeyHash {
  uint64_t odd_multiplier = 1;  // Secret, so that no member can fill one bucket.

  size_t operator()(const Digest& key) const {
    return ByteReader(key).read_value<uint64_t>() * odd_multiplier;
  }
};

}  // namespace lemark
