#pragma once

#include <bit>

#include "common/types.h"

namespace lemark {

// Who certifies a checkpoint. The two sets are equal except during a change of the voters, when a
// majority of each is needed.
struct Quorum {
  ReplicaSet voters = 0;
  ReplicaSet next_voters = 0;

  bool has_voter(ReplicaId replica) const { return contains_replica(voters | next_voters, replica); }
  bool is_met_by(ReplicaSet replicas) const {
    return contains_majority(replicas, voters) && contains_majority(replicas, next_voters);
  }
  // Whether `replicas` meet it, also without any one of them that is in `unconfirmed`.
  bool tolerates_rollback(ReplicaSet replicas, ReplicaSet unconfirmed) const {
    for (ReplicaSet remaining = replicas & unconfirmed; remaining != 0; remaining &= remaining - 1) {
      if (!is_met_by(replicas & ~(ReplicaSet{1} << std::countr_zero(remaining)))) return false;
    }
    return is_met_by(replicas);
  }
  bool operator==(const Quorum&) const = default;
};

}  // namespace lemark
