#pragma once

#include <algorithm>

#include "runtime/environment.h"

namespace lemark {

// Selects the format version to write, so that a ledger upgrades one replica at a time. A version is active
// while every replica announces it, and permanently once one of its frames has committed.
class FormatActivation {
 public:
  void record_committed_version(FormatVersion version) {
    committed_version_ = std::max(committed_version_, version);
  }

  FormatVersion get_active_version(Environment& environment, const Configuration& configuration) const {
    if (committed_version_ == max_format_version) return committed_version_;
    // Version 4 also needs the permanent keys of the existing entries.
    FormatVersion common_version = guarded_format_version;
    for (const ReplicaRecord& replica : configuration.replicas) {
      common_version = std::min(common_version, environment.get_announced_version(replica.id));
    }
    return std::max(committed_version_, common_version);
  }

  // The version of a ledger's first frame. A replica that has not connected has no data to upgrade, so it
  // does not hold a new ledger at an older version.
  static FormatVersion get_founding_version(Environment& environment, const Configuration& genesis) {
    FormatVersion common_version = max_format_version;
    for (const ReplicaRecord& replica : genesis.replicas) {
      if (const FormatVersion version = environment.get_announced_version(replica.id); version != 0)
        common_version = std::min(common_version, version);
    }
    return common_version;
  }

 private:
  FormatVersion committed_version_ = initial_format_version;
};

}  // namespace lemark
