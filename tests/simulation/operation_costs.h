#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark::simulation {

// The processor time of a host's operations. With costs, work queues up when it arrives too fast.
struct OperationCosts {
  Duration call{};             // A client's request or a peer's message, on the replica thread.
  Duration signature_check{};  // In a job of the pool.
  Duration history_job{};
  // On the RPC thread, for SimulatedHost::post_submission: every request, and in addition an admitted one.
  Duration request_read{};
  Duration request_check{};
};

// Serves operations one at a time, in the order of their arrival.
class SimulatedProcessor {
 public:
  // Returns how long after `now` the operation ends.
  Duration add_operation(Duration now, Duration cost) {
    idle_time_ = std::max(idle_time_, now) + cost;
    return idle_time_ - now;
  }

 private:
  Duration idle_time_{};
};

// The signatures that this thread has verified.
inline thread_local int64_t signature_check_count = 0;

}  // namespace lemark::simulation
