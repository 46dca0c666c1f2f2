#include "server/directory_sync.h"

#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "common/error.h"
#include "io/file_system.h"
#include "server/worker_pool.h"

namespace lemark {
namespace {

namespace fs = std::filesystem;

// Concurrent syncs share journal commits and cache flushes.
constexpr size_t sync_thread_count = 16;

// Follows symbolic links, since a subdirectory may be on another volume. Skips what the replica cannot read
// either, such as lost+found.
void collect_paths(const fs::path& path, std::set<fs::path>& files, std::set<fs::path>& directories) {
  if (access(path.c_str(), R_OK) != 0) return;
  if (fs::is_regular_file(path)) files.insert(path);
  if (!fs::is_directory(path) || !directories.insert(fs::canonical(path)).second) return;
  for (const std::string& name : get_posix_file_system().list_directory(path))
    collect_paths(path / name, files, directories);
}

// A directory that was just moved or restored exists after a power loss only if its ancestors were synced.
void collect_ancestors(fs::path path, std::set<fs::path>& directories) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return;
  for (const dev_t device = status.st_dev; path.has_relative_path();) {
    path = path.parent_path();
    if (stat(path.c_str(), &status) != 0 || status.st_dev != device) return;
    if (access(path.c_str(), R_OK) == 0) directories.insert(path);
  }
}

void sync_file(const fs::path& path) {
  const auto file = get_posix_file_system().open_file(path, OpenMode::read_only);
  try {
    file->sync_data();
  } catch (const Error&) {
    // Linux reports the failure once and keeps the pages, which the next start would take for durable.
    file->evict_cached_pages();
    throw;
  }
}

}  // namespace

void sync_directory_trees(const std::vector<fs::path>& directories) {
  std::set<fs::path> found_files;
  std::set<fs::path> found_directories;
  for (const fs::path& directory : directories) collect_paths(directory, found_files, found_directories);
  for (const fs::path& directory : std::set(found_directories))
    collect_ancestors(directory, found_directories);
  const std::vector<fs::path> files(found_files.begin(), found_files.end());
  WorkerPool("start-sync", sync_thread_count)
      .run_parallel_loop(files.size(), sync_thread_count, [&](size_t index) { sync_file(files[index]); });
  for (const fs::path& directory : found_directories) get_posix_file_system().sync_directory(directory);
}

}  // namespace lemark
