#pragma once

#include "common/clock.h"
#include "common/error.h"
#include "common/text.h"

namespace lemark {

// The latest created_at that user input may have now. It allows for clock skew.
inline Timestamp get_max_created_at() {
  return get_current_timestamp() + Duration(std::chrono::minutes(1)).count();
}

// Refuses a future time, which the client library would retry until its timeout.
inline Timestamp parse_created_at(std::string_view text) {
  const Timestamp created_at = parse_timestamp(text);
  if (created_at > get_max_created_at()) {
    throw_error(ErrorCode::invalid_argument, "created_at {} is in the future", format_timestamp(created_at));
  }
  return created_at;
}

}  // namespace lemark
