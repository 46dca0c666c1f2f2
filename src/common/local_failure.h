#pragma once

#include "common/error.h"

namespace lemark {

// A failure of this replica's own disk, memory or code, after which it must stop. It is not an Error, so no
// handler that refuses a peer's message, a stored frame or a client's request catches it.
class LocalFailure : public std::exception {
 public:
  // NOLINTNEXTLINE(bugprone-throw-keyword-missing)
  explicit LocalFailure(Error cause) : cause_(std::move(cause)) {}

  const Error& get_cause() const { return cause_; }
  const char* what() const noexcept override { return cause_.what(); }

 private:
  Error cause_;
};

// Calls `function`, and throws its Error as a LocalFailure.
template <typename Function>
decltype(auto) escalate_error(Function&& function) {
  try {
    return function();
  } catch (const Error& error) {
    throw LocalFailure(error);
  }
}

}  // namespace lemark
