#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "common/error.h"

namespace lemark {

// A new empty directory, removed with its content at destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "lemark-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr)
      throw_error(ErrorCode::io_failure, "cannot create directory {}", name);
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_code;
    std::filesystem::remove_all(path_, ignored_code);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace lemark
