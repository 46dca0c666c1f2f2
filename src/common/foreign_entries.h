#pragma once

#include <filesystem>

namespace lemark {

// Whether a file system or a file manager has put `path` into a directory. Only root can read lost+found.
inline bool is_foreign_entry(const std::filesystem::path& path) {
  const std::string name = path.filename();
  return name == "lost+found" || name == ".DS_Store" || name.starts_with("._") || name.starts_with(".nfs");
}

}  // namespace lemark
