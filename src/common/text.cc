#include "common/text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <sodium.h>

#include <algorithm>
#include <charconv>
#include <cstring>

namespace lemark {
namespace {

constexpr size_t max_quoted_bytes = 80;

}  // namespace

std::string to_hex(ByteView bytes) {
  std::string text(bytes.size() * 2, '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

Bytes parse_hex(std::string_view text) {
  if (text.empty()) return {};
  Bytes bytes(text.size() / 2 + 1);
  size_t size = 0;
  if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size, nullptr) != 0) {
    throw_error(ErrorCode::invalid_argument, "{} is not hexadecimal bytes", quote_text(text));
  }
  bytes.resize(size);
  return bytes;
}

std::string to_base64(ByteView bytes) {
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

// It is not constant-time, so `text` must not be a secret key.
Bytes parse_base64(std::string_view text) {
  std::string decoded;
  // Abseil also accepts white space, missing padding and nonzero unused bits.
  if (!absl::Base64Unescape({text.data(), text.size()}, &decoded) || absl::Base64Escape(decoded) != text) {
    throw_error(ErrorCode::invalid_argument, "{} is not base64", quote_text(text));
  }
  return to_bytes(to_byte_view(decoded));
}

uint64_t parse_decimal(std::string_view field_name, std::string_view text) {
  uint64_t value = 0;
  const char* text_end = text.data() + text.size();
  const auto [parsed_end, status] = std::from_chars(text.data(), text_end, value);
  if (status != std::errc() || parsed_end != text_end || (text.size() > 1 && text.front() == '0')) {
    throw_error(ErrorCode::invalid_argument, "{} {} is not a 64-bit decimal number without leading zeros",
                field_name, quote_text(text));
  }
  return value;
}

std::string format_timestamp(Timestamp timestamp) {
  const absl::Time time =
      absl::UnixEpoch() + absl::Seconds(timestamp / 1'000'000) + absl::Microseconds(timestamp % 1'000'000);
  return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E6SZ", time, absl::UTCTimeZone());
}

Timestamp parse_timestamp(std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr)) {
    throw_error(ErrorCode::invalid_argument, "time {} is not RFC 3339, such as 2027-01-31T09:30:00Z",
                quote_text(text));
  }
  const int64_t microseconds = absl::ToUnixMicros(time);
  if (microseconds < 0 || static_cast<Timestamp>(microseconds) > max_timestamp) {
    throw_error(ErrorCode::invalid_argument, "time {} is outside the years 1970 to 9999", quote_text(text));
  }
  return static_cast<Timestamp>(microseconds);
}

std::string_view strip_white_space(std::string_view text) {
  for (size_t previous_size = 0; text.size() != previous_size;) {
    previous_size = text.size();
    for (const std::string_view character : {" ", "\t", "\r", "\n", "\u00a0", "\ufeff"}) {
      if (text.starts_with(character)) text.remove_prefix(character.size());
      if (text.ends_with(character)) text.remove_suffix(character.size());
    }
  }
  return text;
}

std::string normalize_text_file(std::string_view text) {
  const std::string_view stripped = strip_white_space(text);
  std::string normalized;
  normalized.reserve(stripped.size() + 1);
  for (size_t begin = 0; begin <= stripped.size();) {
    const std::string_view line = stripped.substr(begin, stripped.find('\n', begin) - begin);
    normalized.append(line.substr(0, line.find_last_not_of('\r') + 1));
    normalized.push_back('\n');
    begin += line.size() + 1;
  }
  return normalized;
}

std::string quote_text(std::string_view text) { return quote_prefix(text, max_quoted_bytes); }

std::string quote_prefix(std::string_view text, size_t max_bytes) {
  return fmt::format("\"{}\"{}", absl::CHexEscape(std::string(text.substr(0, max_bytes))),
                     text.size() > max_bytes ? "..." : "");
}

bool is_printable_ascii(std::string_view text) {
  uint64_t word = 0;
  if (text.size() < sizeof word)
    return std::ranges::all_of(text, [](char character) { return character >= ' ' && character <= '~'; });
  // In a word, the lowest invalid byte gets no carry, and so sets its top bit in one of the two terms.
  constexpr uint64_t ones = 0x0101'0101'0101'0101;
  uint64_t invalid_bits = 0;
  for (size_t offset = 0; offset < text.size(); offset += sizeof word) {
    std::memcpy(&word, &text[std::min(offset, text.size() - sizeof word)], sizeof word);
    invalid_bits |= (word - ' ' * ones) | (word + ones);
  }
  return (invalid_bits & 0x80 * ones) == 0;
}

}  // namespace lemark
