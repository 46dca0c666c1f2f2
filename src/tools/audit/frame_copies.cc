#include "tools/audit/frame_copies.h"

#include <algorithm>
#include <map>

namespace lemark {

std::vector<std::filesystem::path> list_source_directories(const LedgerSource& source) {
  std::vector<std::filesystem::path> directories{source.directory};
  std::ranges::remove_copy(source.archives, std::back_inserter(directories), source.directory);
  return directories;
}

FrameCopies::FrameCopies(const LedgerSource& source) {
  for (const std::filesystem::path& directory : list_source_directories(source)) {
    frames_objects_.emplace_back(directory, ObjectKind::frames);
    const bool is_own = directory == source.directory;
    if (!is_own) logs_.push_back({list_stored_log_files(directory)});
    for (const StoredLogFile& file : list_quarantined_log_files(directory)) logs_.push_back({{file}, is_own});
  }
}

std::vector<SegmentFile> FrameCopies::find_segments(LogIndex index, bool includes_other_directories) {
  std::vector<SegmentFile> files;
  for (SegmentFiles& objects :
       std::span(frames_objects_).first(includes_other_directories ? frames_objects_.size() : 1))
    std::ranges::copy(objects.find_files(index), std::back_inserter(files));
  std::ranges::stable_sort(files, std::greater(),
                           [](const SegmentFile& file) { return file.range.first_index; });
  return files;
}

std::vector<StoredLogFile> FrameCopies::find_log_files(LogIndex index, bool includes_other_logs) {
  std::multimap<EntryId, StoredLogFile, std::greater<>> files_by_last_id;
  for (Log& log : logs_) {
    const auto successor = std::ranges::upper_bound(log.files, index, {}, &StoredLogFile::first_index);
    if (successor == log.files.begin() || !(log.is_own || includes_other_logs)) continue;
    if (!log.last_id) log.last_id = read_last_frame_id(log.files);
    if (log.last_id->index >= index) files_by_last_id.emplace(*log.last_id, *std::prev(successor));
  }
  std::vector<StoredLogFile> files;
  files.reserve(files_by_last_id.size());
  for (const auto& [last_id, file] : files_by_last_id) files.push_back(file);
  return files;
}

}  // namespace lemark
