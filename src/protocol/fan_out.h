#pragma once

#include <algorithm>
#include <bit>

#include "common/types.h"

namespace lemark {

// If each of 64 replicas sends a message to all others in every heartbeat interval, that is 100,000 a second.
// Multiplying the interval of such a message by this factor keeps each replica's rate that of eight
// `replicas`.
inline int get_fan_out_factor(ReplicaSet replicas) { return std::max(1, (std::popcount(replicas) + 7) / 8); }

}  // namespace lemark
