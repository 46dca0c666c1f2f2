#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "api/requests.h"

namespace lemark {

// An entry whose reference starts with it holds the reference in each line of its payload.
constexpr std::string_view reference_list_prefix = "lemark-message/listed/";

// True for the 8-4-4-4-12 hexadecimal digits of a UUID, such as a UETR, in any letter case.
inline bool is_uuid(std::string_view text) {
  constexpr std::string_view pattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
  return std::ranges::equal(text, pattern, [](char character, char expected) {
    return expected == '-' ? character == '-' : absl::ascii_isxdigit(character);
  });
}

// True if normalize_reference certainly returns `text`. It is exact for printable ASCII.
inline bool is_normalized_reference(std::string_view text) {
  return !text.empty() && absl::ascii_isgraph(text.front()) && absl::ascii_isgraph(text.back()) &&
         !(std::ranges::any_of(text, absl::ascii_isupper) && is_uuid(text));
}

// Returns the spelling under which a new transfer is stored: without surrounding white space or zero-width
// characters, and in lower case if it is a UUID.
inline std::string normalize_reference(std::string_view text) {
  // Unicode's White_Space, and then the zero-width characters and direction marks.
  static constexpr auto blanks = std::to_array<std::string_view>(
      {" ",      "\t",     "\n",     "\v",     "\f",     "\r",     "\u0085", "\u00a0",
       "\u1680", "\u2000", "\u2001", "\u2002", "\u2003", "\u2004", "\u2005", "\u2006",
       "\u2007", "\u2008", "\u2009", "\u200a", "\u2028", "\u2029", "\u202f", "\u205f",
       "\u3000", "\u200b", "\u200c", "\u200d", "\u200e", "\u200f", "\u2060", "\ufeff"});
  if (is_normalized_reference(text)) return std::string(text);
  while (!text.empty() && !(absl::ascii_isgraph(text.front()) && absl::ascii_isgraph(text.back()))) {
    const size_t previous_size = text.size();
    for (const std::string_view blank : blanks) {
      if (text.starts_with(blank)) text.remove_prefix(blank.size());
      if (text.ends_with(blank)) text.remove_suffix(blank.size());
    }
    if (text.size() == previous_size) break;
  }
  std::string reference(text);
  if (is_uuid(reference)) std::ranges::transform(reference, reference.begin(), absl::ascii_tolower);
  return reference;
}

inline bool is_same_reference(std::string_view left, std::string_view right) {
  if (left == right) return true;
  return !(is_normalized_reference(left) && is_normalized_reference(right)) &&
         normalize_reference(left) == normalize_reference(right);
}

// Runs validate_transfer with the normalised reference, and returns that.
inline std::string validate_normalized_transfer(Transfer transfer) {
  std::string reference = normalize_reference(transfer.reference);
  transfer.reference = reference;
  validate_transfer(transfer);
  return reference;
}

}  // namespace lemark
