#include "startup/private_directories.h"

#include <spdlog/spdlog.h>

#include "common/file.h"
#include "common/named_thread.h"
#include "history/manifest.h"

namespace lemark {
namespace {

void restrict_or_warn(const std::filesystem::path& directory) {
  if (const std::error_code error = restrict_directory_access(directory)) {
    spdlog::warn("cannot restrict all of {} to its owner: {}", directory.string(), error.message());
  }
}

// `root` may be a volume with other content, so only the directories of segments change.
void restrict_archived_segments(const std::filesystem::path& root) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(root, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.size() == format_archive_directory(0).size() &&
        name.find_first_not_of("0123456789") == std::string::npos) {
      restrict_or_warn(entry->path());
    }
  }
}

}  // namespace

void restrict_replica_directories(const ServerConfig& config) {
  restrict_or_warn(config.replica.data_directory);
  restrict_or_warn(config.trace_directory);
  for (const auto& archive : config.replica.history.archives) {
    const std::filesystem::path root = archive->get_location();
    if (!root.is_absolute()) continue;  // It is a URL.
    start_named_thread("archive-modes", ThreadClass::background, [root] {
      restrict_archived_segments(root);
    }).detach();
  }
}

}  // namespace lemark
