#pragma once

#include <optional>

#include "common/error.h"
#include "runtime/environment.h"

namespace lemark {

// Governors can reset ledger time to any time that the replicas' clocks have yet to reach. So a transfer that
// is dated ahead of this replica's clock may still execute, although it precedes the duplicate window.
// Returns the error that it gets instead of `expired`.
inline std::optional<Error> find_early_expiry_error(Timestamp created_at, Environment& environment) {
  if (created_at <= environment.get_wall_time()) return std::nullopt;
  return Error(ErrorCode::unavailable,
               "created_at precedes the duplicate window, but is ahead of the replica's clock; check the "
               "clocks and retry");
}

}  // namespace lemark
