#pragma once

#include <bit>
#include <chrono>
#include <compare>
#include <cstdint>
#include <tuple>

#include "common/term.h"

namespace lemark {

// Entry i is leaf i. Entry 0 is the genesis entry: term 0, committed by definition.
using LogIndex = uint64_t;
static_assert(!std::convertible_to<LogIndex, Term> && !std::convertible_to<Term, LogIndex> &&
              !std::equality_comparable_with<Term, LogIndex>);

// The N of the replica name "rN". An ID is below max_replica_count and is never reused.
using ReplicaId = uint8_t;
constexpr ReplicaId max_replica_count = 64;
constexpr ReplicaId no_replica = 255;

// Bit N is set if replica N is a member.
using ReplicaSet = uint64_t;
constexpr ReplicaSet to_replica_set(ReplicaId replica) { return ReplicaSet{1} << replica; }
constexpr bool contains_replica(ReplicaSet set, ReplicaId replica) {
  return replica < max_replica_count && (set & to_replica_set(replica)) != 0;
}
constexpr bool contains_majority(ReplicaSet set, ReplicaSet voters) {
  return 2 * std::popcount(set & voters) > std::popcount(voters);
}

// Microseconds since the Unix epoch.
using Timestamp = uint64_t;
constexpr Timestamp max_timestamp = 253'402'300'799'999'999;  // The end of the year 9999.
using Duration = std::chrono::microseconds;

// The position of an entry, ordered by (term, index). As text, "term.index" is a transaction ID.
struct EntryId {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const EntryId&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.term, self.index); }
};

}  // namespace lemark
