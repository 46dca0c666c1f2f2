#pragma once

// Text forms of bytes, integers and times. Parsers throw Error(invalid_argument).

#include <algorithm>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/error.h"
#include "common/types.h"

namespace lemark {

std::string to_hex(ByteView bytes);
Bytes parse_hex(std::string_view text);

// RFC 4648 base64 with padding. Only the canonical encoding parses.
// Not constant-time, so not for secrets.
std::string to_base64(ByteView bytes);
Bytes parse_base64(std::string_view text);

// Copies `bytes` into a fixed-size Array, such as a Digest. `field_name` is for the error message.
template <typename Array>
Array to_byte_array(std::string_view field_name, ByteView bytes) {
  Array array;
  if (bytes.size() != array.size()) {
    throw_error(ErrorCode::invalid_argument, "{} has {} bytes, expected {}", field_name, bytes.size(),
                array.size());
  }
  std::ranges::copy(bytes, array.begin());
  return array;
}

// Digits only, without a sign or leading zeros. `field_name` is for the error message.
uint64_t parse_decimal(std::string_view field_name, std::string_view text);

// RFC 3339 in UTC, with six fractional digits.
std::string format_timestamp(Timestamp timestamp);
// RFC 3339 with any UTC offset, from 1970 to 9999. Digits beyond microseconds are dropped.
Timestamp parse_timestamp(std::string_view text);

bool is_printable_ascii(std::string_view text);

// Removes surrounding spaces, tabs, line ends, no-break spaces and byte order marks.
std::string_view strip_white_space(std::string_view text);

// Undoes what editors and mail programs do to a text file: removes surrounding white space and carriage
// returns at line ends, and ends the text with exactly one newline.
std::string normalize_text_file(std::string_view text);

// Quotes untrusted text for a message: escapes control characters and truncates long text.
std::string quote_text(std::string_view text);
// As quote_text, but truncates `text` after `max_bytes`.
std::string quote_prefix(std::string_view text, size_t max_bytes);

}  // namespace lemark
