#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace lemark {

// One code per caller reaction.
enum class ErrorCode : uint8_t {
  invalid_argument,   // Malformed or oversized input. A retry fails in the same way.
  bad_signature,      // A signature, certificate or proof does not verify.
  permission_denied,  // The caller or key is not authorised for the operation.
  not_found,
  not_leader,   // Retry on the leader.
  unavailable,  // Retry later or on another replica.
  overloaded,   // Retry after a backoff.
  corrupt_data,
  io_failure,
};

class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// The outcome of an asynchronous operation. Synchronous functions throw Error instead.
template <typename Value>
using Result = std::variant<Value, Error>;

template <typename... Arguments>
[[noreturn]] void throw_error(ErrorCode code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw Error(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Calls `function` and returns its value, or the Error that it throws.
template <typename Function>
auto capture_error(Function&& function) -> Result<decltype(function())> {
  try {
    return function();
  } catch (const Error& error) {
    return error;
  }
}

// Calls `function`, and returns the message of the Error that it throws, or "" if it succeeds.
template <typename Function>
std::string describe_failure(Function&& function) {
  try {
    function();
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

[[noreturn]] void abort_on_failed_check(std::string_view condition, std::string_view file, int line,
                                        std::string_view message);

}  // namespace lemark

// Asserts an internal invariant in every build. Never use it on external input.
#define LEMARK_CHECK(condition, ...) \
  ((condition) ? void()              \
               : ::lemark::abort_on_failed_check(#condition, __FILE__, __LINE__, fmt::format(__VA_ARGS__)))
