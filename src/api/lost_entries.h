#pragma once

// The error for entries that a replica has abandoned (see LostRanges). Its code is `unavailable`, which every
// client knows. Its last words are part of the API, and tell a client that a retry would fail too.

#include "common/error.h"
#include "common/types.h"

namespace lemark {

constexpr std::string_view lost_entries_suffix = " were lost in a disaster recovery";

[[noreturn]] inline void throw_lost_entries_error(LogIndex first_index, LogIndex last_index) {
  throw_error(ErrorCode::unavailable, "entries {} to {}{}", first_index, last_index, lost_entries_suffix);
}

inline bool is_lost_entries_error(const Error& error) {
  return error.get_code() == ErrorCode::unavailable &&
         std::string_view(error.what()).ends_with(lost_entries_suffix);
}

}  // namespace lemark
