#pragma once

#include <functional>
#include <string>
#include <thread>

#include "common/clock.h"
#include "common/error.h"

namespace lemark {

// Returns a description of the condition that does not hold yet, or "" if all hold.
using ConditionCheck = std::function<std::string()>;

// Polls `check_condition` until it returns "". Throws Error(unavailable) with its result after `timeout`.
inline void wait_until(Duration timeout, const ConditionCheck& check_condition) {
  constexpr std::chrono::milliseconds poll_interval(20);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (std::string failure; !(failure = check_condition()).empty();
       std::this_thread::sleep_for(poll_interval)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw_error(ErrorCode::unavailable, "timeout after {:g} s: {}",
                  std::chrono::duration<double>(timeout).count(), failure);
    }
  }
}

}  // namespace lemark
