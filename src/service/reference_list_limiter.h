#pragma once

#include <map>

#include "receipt/batch.h"

namespace lemark {

// `reconcile` sends at most this many at once.
constexpr size_t max_batch_listed_reference_count = 16'384;
constexpr size_t max_listed_references_per_second = 16'384;  // Per member and origin.

// Each line of a reference list costs the replica thread a hash and a permanent key, but only a few bytes. So
// the limits in bytes do not bound that work.
class ReferenceListLimiter {
 public:
  // Returns the refusal of `batch`, or else charges its listed references to its member.
  std::optional<Error> charge_batch(const SignedBatch& batch, Duration now);

 private:
  std::map<std::string, Duration, std::less<>> next_list_times_;  // By member.
};

}  // namespace lemark
