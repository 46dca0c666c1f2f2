#pragma once

// The error for entries that a replica has abandoned (see LostRanges). Its code is `unavailable`, which every
// client knows. Its last words are part of the API, and tell a client that a retry would fail too.

#include <charconv>

#include "common/error.h"
#include "common/types.h"

namespace lemark {

constexpr std::string_view lost_entries_suffix = " were lost in a disaster recovery";

inline std::string describe_lost_entries(LogIndex first_index, LogIndex last_index) {
  return fmt::format("entries {} to {}{}", first_index, last_index, lost_entries_suffix);
}

[[noreturn]] inline void throw_lost_entries_error(LogIndex first_index, LogIndex last_index) {
  throw Error(ErrorCode::unavailable, describe_lost_entries(first_index, last_index));
}

inline bool is_lost_entries_error(const Error& error) {
  return error.get_code() == ErrorCode::unavailable &&
         std::string_view(error.what()).ends_with(lost_entries_suffix);
}

// Returns the `last_index` of describe_lost_entries, or 0 for any other error.
inline LogIndex parse_last_lost_index(const Error& error) {
  if (!is_lost_entries_error(error)) return 0;
  std::string_view text = error.what();
  text.remove_suffix(lost_entries_suffix.size());
  text.remove_prefix(text.rfind(' ') + 1);
  LogIndex index = 0;
  std::from_chars(text.data(), text.data() + text.size(), index);
  return index;
}

}  // namespace lemark
