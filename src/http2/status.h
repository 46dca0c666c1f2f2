#pragma once

#include "common/error.h"

namespace lemark::http2 {

// The gRPC status codes that Lemark sends. A peer may send others.
enum class StatusCode : uint8_t {
  ok = 0,
  cancelled = 1,
  invalid_argument = 3,
  deadline_exceeded = 4,
  not_found = 5,
  permission_denied = 7,
  resource_exhausted = 8,
  failed_precondition = 9,
  unimplemented = 12,
  internal = 13,
  unavailable = 14,
  unauthenticated = 16,
};

inline constexpr const char* unknown_method_message = "the server has no such method";

struct Status {
  StatusCode code = StatusCode::ok;
  std::string message;

  bool is_ok() const { return code == StatusCode::ok; }
};

Status to_status(const Error& error);
// Requires a status other than ok. Timeouts and transport failures become `unavailable`.
Error to_error(const Status& status);

// The percent encoding of the grpc-message header. The encoder truncates a long `message`.
std::string encode_status_message(std::string_view message);
std::string decode_status_message(std::string_view encoded);

}  // namespace lemark::http2
