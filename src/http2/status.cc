#include "http2/status.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace lemark::http2 {
namespace {

// gRPC clients refuse more than 8 KiB of headers, and the encoding can triple the size.
constexpr size_t max_status_message_bytes = 2048;

using CodePair = std::pair<ErrorCode, StatusCode>;
constexpr std::array<CodePair, 6> code_pairs = {{
    {ErrorCode::invalid_argument, StatusCode::invalid_argument},
    {ErrorCode::bad_signature, StatusCode::unauthenticated},
    {ErrorCode::permission_denied, StatusCode::permission_denied},
    {ErrorCode::not_found, StatusCode::not_found},
    {ErrorCode::not_leader, StatusCode::failed_precondition},
    {ErrorCode::overloaded, StatusCode::resource_exhausted},
}};

// gRPC makes the message optional, and release 1.0.0 sends none for an unknown method.
std::string format_reason(const Status& status) {
  if (!status.message.empty()) return status.message;
  if (status.code == StatusCode::unimplemented) return unknown_method_message;
  return fmt::format("the call failed with gRPC status {}", static_cast<int>(status.code));
}

}  // namespace

Status to_status(const Error& error) {
  const auto* found = std::ranges::find(code_pairs, error.get_code(), &CodePair::first);
  return {found == code_pairs.end() ? StatusCode::unavailable : found->second, error.what()};
}

Error to_error(const Status& status) {
  const auto* found = std::ranges::find(code_pairs, status.code, &CodePair::second);
  return {found == code_pairs.end() ? ErrorCode::unavailable : found->first, format_reason(status)};
}

std::string encode_status_message(std::string_view message) {
  std::string encoded;
  for (const char character : message.substr(0, max_status_message_bytes)) {
    if (character >= ' ' && character <= '~' && character != '%') {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  // HTTP/2 forbids white space at either end of a header value.
  if (encoded.starts_with(' ')) encoded.replace(0, 1, "%20");
  if (encoded.ends_with(' ')) encoded.replace(encoded.size() - 1, 1, "%20");
  return encoded;
}

std::string decode_status_message(std::string_view encoded) {
  std::string message;
  while (!encoded.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        encoded.size() >= 3 && encoded.front() == '%' &&
        std::from_chars(encoded.data() + 1, encoded.data() + 3, byte, 16).ptr == encoded.data() + 3;
    message += is_escape ? static_cast<char>(byte) : encoded.front();
    encoded.remove_prefix(is_escape ? 3 : 1);
  }
  return message;
}

}  // namespace lemark::http2
