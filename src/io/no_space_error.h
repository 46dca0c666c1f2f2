#pragma once

#include <cerrno>
#include <filesystem>

#include "common/error.h"

namespace lemark {

// The Error(io_failure) of a call that found no space for `path`. No earlier write is lost, so the call can
// be repeated. A failed sync never throws it.
class NoSpaceError : public Error {
 public:
  NoSpaceError(std::filesystem::path path, const std::string& message)
      : Error(ErrorCode::io_failure, message), path_(std::move(path)) {}

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

constexpr bool is_no_space_code(int code) { return code == ENOSPC || code == EDQUOT; }

}  // namespace lemark
