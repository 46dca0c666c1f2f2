#pragma once

// Checks the stated results of skipped transfers before version 4, which nothing signs, against what the
// leaves and the configurations imply. No check fails for a frame that execution has produced.

#include <map>

#include "receipt/configuration_history.h"
#include "wire/frame.h"

namespace lemark {

// The transfers that frames state to be retries, by the index of their originals.
class RetryClaims {
 public:
  // Throws Error(bad_signature) if a frame states `retry` or `too_old` for a transfer that is on the other
  // side of every possible retention horizon.
  RetryClaims(std::span<const SharedFrame> frames, const ConfigurationHistory& configurations);

  std::optional<LogIndex> find_first_index() const;
  // Removes the claims whose originals are in `frames`. Throws Error(bad_signature) if one is another
  // transfer.
  void check_originals(std::span<const SharedFrame> frames);
  void skip_index(LogIndex index) { claims_.erase(index); }

 private:
  struct Claim {
    SharedBatch batch;
    size_t offset = 0;
  };

  std::multimap<LogIndex, Claim> claims_;
};

}  // namespace lemark
