#pragma once

#include <optional>

#include "common/error.h"
#include "protocol/ledger_clock.h"
#include "runtime/environment.h"

namespace lemark {

// Governors can reset ledger time to any time that the replicas' clocks have yet to reach. So a transfer that
// is dated ahead of this replica's clock may still execute, although it precedes the duplicate window. So may
// one that the clock has passed only by a step, which may be undone. Returns the error that it gets instead
// of `expired`.
inline std::optional<Error> find_early_expiry_error(Timestamp created_at, const LedgerClock& clock,
                                                    Environment& environment) {
  if (created_at <= clock.get_unstepped_time(environment.get_wall_time(), environment.get_monotonic_time()))
    return std::nullopt;
  return Error(
      ErrorCode::unavailable,
      "created_at precedes the duplicate window, but is ahead of the replica's clock, apart from its "
      "forward steps; check the clocks and retry. A restart of the replica confirms a step");
}

}  // namespace lemark
