#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "history/manifest.h"

namespace lemark {

struct SegmentFile {
  // As its name states it. A local file's name has no last_index, which is then an upper bound.
  IndexRange range;
  std::filesystem::path path;
};

// The objects of one kind of the sealed segments under a directory, at any depth. It lists only those
// subdirectories of an archive that a call needs. Not thread-safe.
class SegmentFiles {
 public:
  SegmentFiles(const std::filesystem::path& directory, ObjectKind kind);

  bool is_empty() const { return archive_roots_.empty() && local_files_.empty(); }
  // Returns the files that may hold entry `index`.
  std::vector<SegmentFile> find_files(LogIndex index);
  // Visits the files that overlap `range`. Those of one archive come in index order.
  void visit_files(IndexRange range, const std::function<void(const SegmentFile&)>& visit_file) const;

 private:
  struct ArchiveRoot {
    std::filesystem::path path;
    std::vector<LogIndex> directory_numbers;  // Sorted.
  };

  void add_directory(const std::filesystem::path& directory, bool is_in_history,
                     std::set<std::filesystem::path>& visited_paths);
  std::vector<SegmentFile> list_directory(const std::filesystem::path& directory) const;
  void fill_cache(LogIndex directory_number);

  std::string_view extension_;
  std::vector<ArchiveRoot> archive_roots_;
  std::vector<SegmentFile> local_files_;

  std::optional<LogIndex> cached_directory_number_;
  std::vector<SegmentFile> cached_files_;  // Those that overlap that subdirectory's range, by first index.
  uint64_t max_entry_count_ = 0;           // Of cached_files_.
};

bool is_archive_subdirectory(const std::filesystem::path& path);

// Whether the name is that of an object in an archive, and not of a local file.
bool is_archived_object(const std::filesystem::path& path);

SegmentManifest read_segment_manifest(const std::filesystem::path& path);

// The path of another object of the segment. A local one has its manifest's stem, and an archived one is
// named by its digest.
std::filesystem::path get_object_path(std::filesystem::path manifest_path, const SegmentManifest& manifest,
                                      ObjectKind kind);

}  // namespace lemark
