#pragma once

#include "common/clock.h"

namespace lemark {

// The latest created_at that user input may have now. It allows for clock skew.
inline Timestamp get_max_created_at() {
  return get_current_timestamp() + Duration(std::chrono::minutes(1)).count();
}

}  // namespace lemark
