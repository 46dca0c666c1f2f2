#pragma once

#include "common/types.h"

namespace lemark {

// Replica code reads the clock through its Environment instead.
inline Timestamp get_current_timestamp() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace lemark
