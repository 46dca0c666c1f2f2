#include "audit/source_directories.h"

#include <algorithm>
#include <set>

#include "audit/log_scan.h"
#include "audit/segment_files.h"
#include "common/error.h"
#include "common/foreign_entries.h"
#include "storage/tool_guard.h"

namespace lemark {
namespace {

using Paths = std::vector<std::filesystem::path>;

bool is_replica_subdirectory(const std::filesystem::path& path) {
  return path.filename() == "log" || path.filename() == "history" || path.filename() == "snapshots";
}

// Whether `path` has a subdirectory and no archived object, so that only its name resembles an archive's
// part.
bool is_parent_directory(const std::filesystem::path& path) {
  bool has_subdirectory = false;
  std::error_code error;  // The reader of an archive reports it, if it needs that subdirectory.
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    if (is_foreign_entry(entry)) continue;
    if (entry.is_directory(error)) {
      has_subdirectory = true;
    } else if (is_archived_object(entry)) {
      return false;
    }
  }
  return has_subdirectory;
}

void reject_dangling_replica_links(const std::filesystem::path& directory) {
  for (const char* name : {"log", "log/damaged", "history", "history/catalog", "history/certified-catalog",
                           "history/references", "snapshots", "snapshots/certified", "snapshots/pieces"})
    reject_dangling_link(directory / name);
}

// FormatGuard puts these dangling links into a signer directory.
bool is_format_guard_link(const std::filesystem::path& path) {
  return path.filename() == "identity" || path.filename() == "trace-anchor.tmp";
}

// `directory` has the name of a replica's subdirectory, but may be an operator's that is or holds a source.
// Returns the paths to search for those.
Paths list_nested_candidates(const std::filesystem::path& directory,
                             std::set<std::filesystem::path>& visited_paths) {
  if (!is_directory(directory)) return {};
  if (is_data_directory(directory)) return {directory};
  Paths candidates;
  std::error_code error;  // The reader of a data directory reports it.
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    const bool is_frames_object = entry.path().extension() == get_object_extension(ObjectKind::frames);
    if (is_archive_subdirectory(entry) || (is_frames_object && is_archived_object(entry))) return {directory};
    if (is_foreign_entry(entry) || name == "damaged" || name == "pieces") continue;
    if (name == "references" && entry.is_directory(error) && !is_data_directory(entry)) continue;
    if (entry.is_directory(error)) {
      candidates.push_back(entry);
    } else if (!entry.path().has_extension()) {
      reject_dangling_link(entry);
    }
  }
  visited_paths.insert(canonical(directory));
  return candidates;
}

// Symbolic links can form a cycle, so `visited_paths` has the canonical path of each searched directory.
// With `is_inside_replica`, a backup of a snapshot is ignored instead of rejected.
void add_source_directories(const std::filesystem::path& directory,
                            std::set<std::filesystem::path>& visited_paths, Paths& sources,
                            bool is_inside_replica = false) {
  if (!visited_paths.insert(canonical(directory)).second) return;
  reject_dangling_replica_links(directory);
  const bool has_replica_files = is_data_directory(directory);
  bool has_objects = false;
  Paths children;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (is_foreign_entry(entry) ||
        (has_replica_files && entry.path().filename() == tool_guard_directory_name))
      continue;
    if (has_replica_files && is_replica_subdirectory(entry)) {
      std::ranges::copy(list_nested_candidates(entry, visited_paths), std::back_inserter(children));
    } else if ((is_archive_subdirectory(entry) && !is_parent_directory(entry)) ||
               entry.path().extension() == get_object_extension(ObjectKind::frames)) {
      has_objects = true;
    } else if (entry.is_directory()) {
      children.push_back(entry);
    } else if (!is_format_guard_link(entry) && !is_archived_object(entry)) {
      reject_dangling_link(entry);
    }
  }
  std::ranges::sort(children);
  Paths nested_sources;
  for (const std::filesystem::path& child : children) {
    const bool is_replica_child = child.parent_path() != directory && is_directory(directory / "log") &&
                                  !list_stored_log_files(directory).empty();
    add_source_directories(child, visited_paths, nested_sources, is_inside_replica || is_replica_child);
  }

  // The parent of data directories may have an unrelated `log` directory.
  const bool has_log = is_directory(directory / "log") &&
                       (nested_sources.empty() || !list_stored_log_files(directory).empty());
  const bool has_local_frames = is_directory(directory / "history") &&
                                !SegmentFiles(directory / "history", ObjectKind::frames).is_empty();
  if (has_log || has_objects || has_local_frames) {
    sources.push_back(directory);
  } else if (exists(directory / "history/catalog") || exists(directory / "snapshots/certified") ||
             (!is_inside_replica && exists(directory / "certified"))) {
    throw_error(
        ErrorCode::invalid_argument,
        "{} is neither a replica's data directory nor an archive: it has a snapshot or a catalog, but "
        "no log. Name the other directories one by one; `recovery prepare` takes a snapshot as "
        "--snapshot",
        directory.string());
  }
  std::ranges::move(nested_sources, std::back_inserter(sources));
}

}  // namespace

void reject_dangling_link(const std::filesystem::path& path) {
  std::error_code error;
  if (!is_symlink(path, error) || exists(path, error)) return;
  throw_error(ErrorCode::invalid_argument,
              "{} is a symbolic link to {}, which is missing or inaccessible and may hold entries; restore "
              "the target, or remove the link",
              path.string(), read_symlink(path).string());
}

bool is_data_directory(const std::filesystem::path& directory) {
  return is_directory(directory / "log") || exists(directory / "history/catalog") ||
         exists(directory / "snapshots/certified");
}

Paths find_source_directories(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> visited_paths;
  Paths sources;
  // Without a trailing separator, except that "." has no such form.
  const std::filesystem::path normal_path = (directory / "").lexically_normal().parent_path();
  add_source_directories(normal_path.empty() ? directory : normal_path, visited_paths, sources);
  return sources;
}

Paths expand_directories(const Paths& arguments) {
  Paths directories;
  for (const std::filesystem::path& argument : arguments) {
    const Paths sources = find_source_directories(argument);
    if (sources.empty()) {
      throw_error(ErrorCode::invalid_argument, "{} is neither a replica's data directory nor an archive",
                  argument.string());
    }
    directories.insert(directories.end(), sources.begin(), sources.end());
  }
  return directories;
}

}  // namespace lemark
