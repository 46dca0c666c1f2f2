#include "audit/segment_files.h"

#include "common/foreign_entries.h"
#include "common/text.h"
#include "io/file_system.h"
#include "storage/tool_guard.h"

namespace lemark {
namespace {

constexpr size_t index_digit_count = 20;

LogIndex get_first_index(const SegmentFile& file) { return file.range.first_index; }

LogIndex parse_index(const std::filesystem::path& path, size_t offset) {
  std::string digits = path.filename().string().substr(offset, index_digit_count);
  return parse_decimal(path.string(),
                       digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1)));
}

}  // namespace

bool is_archive_subdirectory(const std::filesystem::path& path) {
  const std::string name = path.filename();
  // Another first digit, as in a Unix time in milliseconds, would stand for an index of at least 10^19.
  return name.size() == format_archive_directory(0).size() && name.starts_with('0') &&
         name.find_first_not_of("0123456789") == std::string::npos;
}

bool is_archived_object(const std::filesystem::path& path) {
  return path.stem().string().find('-') == index_digit_count;
}

SegmentFiles::SegmentFiles(const std::filesystem::path& directory, ObjectKind kind)
    : extension_(get_object_extension(kind)) {
  std::set<std::filesystem::path> visited_paths;
  add_directory(directory, directory.filename() == "history", visited_paths);
}

// Follows the symbolic links at and below `history`. Any other one leads to a source of its own, which
// find_source_directories reports. Links can form a cycle, so `visited_paths` has canonical paths.
void SegmentFiles::add_directory(const std::filesystem::path& directory, bool is_in_history,
                                 std::set<std::filesystem::path>& visited_paths) {
  if (!visited_paths.insert(canonical(directory)).second) return;
  const auto is_history_path = [&](const std::filesystem::path& path) {
    return is_in_history || path.filename() == "history";
  };
  std::vector<std::filesystem::path> children;
  ArchiveRoot root{directory};
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (is_archive_subdirectory(entry)) {
      root.directory_numbers.push_back(parse_index(entry, 0));
    } else if (!is_foreign_entry(entry) && entry.is_directory() &&
               (!entry.is_symlink() || is_history_path(entry)) &&
               entry.path().filename() != tool_guard_directory_name) {
      children.push_back(entry);
    }
  }
  std::ranges::sort(root.directory_numbers);
  if (!root.directory_numbers.empty()) return archive_roots_.push_back(std::move(root));
  std::ranges::copy(list_directory(directory), std::back_inserter(local_files_));
  std::ranges::sort(children);
  for (const std::filesystem::path& child : children)
    add_directory(child, is_history_path(child), visited_paths);
}

std::vector<SegmentFile> SegmentFiles::list_directory(const std::filesystem::path& directory) const {
  std::vector<SegmentFile> files;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path.extension() != extension_ || is_foreign_entry(path)) continue;
    const LogIndex first_index = parse_index(path, 0);
    const LogIndex last_index = is_archived_object(path) ? parse_index(path, index_digit_count + 1)
                                                         : first_index + archive_directory_entry_count;
    files.push_back({{first_index, last_index}, path});
  }
  std::ranges::sort(files, {}, &SegmentFile::path);
  for (size_t position = 1; position < files.size(); ++position) {
    if (!is_archived_object(files[position - 1].path))
      files[position - 1].range.last_index = files[position].range.first_index - 1;
  }
  return files;
}

void SegmentFiles::visit_files(IndexRange range,
                               const std::function<void(const SegmentFile&)>& visit_file) const {
  const auto visit_overlapping_files = [&](const std::vector<SegmentFile>& files) {
    for (const SegmentFile& file : files) {
      if (file.range.first_index <= range.last_index && file.range.last_index >= range.first_index)
        visit_file(file);
    }
  };
  visit_overlapping_files(local_files_);
  const LogIndex first_number = range.first_index / archive_directory_entry_count;
  for (const auto& [root, numbers] : archive_roots_) {
    // A segment that starts in the previous subdirectory may reach into `range`.
    for (auto number = std::ranges::lower_bound(numbers, std::max<LogIndex>(first_number, 1) - 1);
         number != numbers.end() && *number <= range.last_index / archive_directory_entry_count; ++number) {
      visit_overlapping_files(
          list_directory(root / format_archive_directory(*number * archive_directory_entry_count)));
    }
  }
}

void SegmentFiles::fill_cache(LogIndex directory_number) {
  cached_directory_number_ = directory_number;
  cached_files_.clear();
  max_entry_count_ = 0;
  const LogIndex first_index = directory_number * archive_directory_entry_count;
  visit_files({first_index, first_index + archive_directory_entry_count - 1}, [&](const SegmentFile& file) {
    cached_files_.push_back(file);
    max_entry_count_ = std::max(max_entry_count_, file.range.get_entry_count());
  });
  std::ranges::stable_sort(cached_files_, {}, get_first_index);
}

std::vector<SegmentFile> SegmentFiles::find_files(LogIndex index) {
  if (const LogIndex number = index / archive_directory_entry_count; cached_directory_number_ != number)
    fill_cache(number);
  std::vector<SegmentFile> files;
  for (auto file = std::ranges::lower_bound(cached_files_, index - std::min(index, max_entry_count_), {},
                                            get_first_index);
       file != cached_files_.end() && file->range.first_index <= index; ++file) {
    if (file->range.contains_index(index)) files.push_back(*file);
  }
  return files;
}

SegmentManifest read_segment_manifest(const std::filesystem::path& path) {
  return parse_segment_manifest(read_file(get_posix_file_system(), path));
}

std::filesystem::path get_object_path(std::filesystem::path manifest_path, const SegmentManifest& manifest,
                                      ObjectKind kind) {
  if (!is_archived_object(manifest_path)) return manifest_path.replace_extension(get_object_extension(kind));
  const Extent& object = kind == ObjectKind::index ? manifest.index_object : manifest.frames_object;
  return manifest_path.parent_path().parent_path() / format_object_name(manifest.range, kind, object.digest);
}

}  // namespace lemark
