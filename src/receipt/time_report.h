#pragma once

#include <tuple>

#include "common/types.h"

namespace lemark {

// What the leader's clocks show beyond the ledger time of a frame, from format version 5 on. It can only
// delay a settlement or an `expired`. Unless it is empty, the frame's checkpoint leaf ends with it.
struct TimeReport {
  // The latest credible time if ledger time may lag, or 0. No open payment that expires before it settles.
  Timestamp clock_time = 0;
  // The frame advances ledger time by more than has elapsed on the leader's monotonic clock.
  bool is_step = false;

  static auto tie_fields(auto& self) { return std::tie(self.clock_time, self.is_step); }
  bool operator==(const TimeReport&) const = default;
};

}  // namespace lemark
