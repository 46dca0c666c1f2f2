#pragma once

#include "common/error.h"

namespace lemark {

// The replica has removed damaged files that it had loaded, and its next start repairs them.
class ReloadRequired : public Error {
 public:
  explicit ReloadRequired(const std::string& message) : Error(ErrorCode::corrupt_data, message) {}
};

}  // namespace lemark
