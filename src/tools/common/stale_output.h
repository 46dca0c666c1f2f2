#pragma once

#include <filesystem>
#include <initializer_list>

#include "io/buffered_file.h"

namespace lemark {

// If `write_reports` throws, renames each report of an earlier run to PATH.previous, so that no reader takes
// it for the result of this run. After OutputLockedError, the reports belong to the other process, and stay.
template <typename Function>
void run_without_stale_reports(std::initializer_list<std::filesystem::path> report_paths,
                               const Function& write_reports) {
  try {
    write_reports();
  } catch (const OutputLockedError&) {
    throw;
  } catch (...) {
    for (const std::filesystem::path& path : report_paths) {
      if (is_regular_file(std::filesystem::symlink_status(path)))
        std::filesystem::rename(path, path.string() + ".previous");
    }
    throw;
  }
}

}  // namespace lemark
