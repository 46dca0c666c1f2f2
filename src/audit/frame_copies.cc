#include "audit/frame_copies.h"

#include <algorithm>
#include <map>

#include "audit/source_directories.h"

namespace lemark {

std::vector<std::filesystem::path> list_source_directories(const LedgerSource& source) {
  std::vector<std::filesystem::path> directories{source.directory};
  std::ranges::remove_copy(source.archives, std::back_inserter(directories), source.directory);
  return directories;
}

namespace {

// For each of `manifests` that is readable, the last_shared_index of its frames object, by that one's path.
std::map<std::filesystem::path, LogIndex> read_shared_indexes(const LedgerBranch& branch,
                                                              const std::vector<SegmentFile>& manifests) {
  std::map<std::filesystem::path, LogIndex> shared_indexes;
  for (const SegmentFile& file : manifests) {
    describe_failure([&] {
      const SegmentManifest manifest = read_segment_manifest(file.path);
      if (manifest.chunks.empty()) return;
      // The replicas of two epochs can have sealed the same frames.
      LogIndex& index = shared_indexes[get_object_path(file.path, manifest, ObjectKind::frames)];
      index = std::max(index, branch.get_last_shared_index(manifest.certificate));
    });
  }
  return shared_indexes;
}

}  // namespace

FrameCopies::FrameCopies(const LedgerSource& source)
    : branch_(source.branch), is_data_directory_(is_data_directory(source.directory)) {
  for (const std::filesystem::path& directory : list_source_directories(source)) {
    frames_objects_.emplace_back(directory, ObjectKind::frames);
    if (branch_.has_other_branches()) manifests_.emplace_back(directory, ObjectKind::manifest);
    const bool is_own = directory == source.directory;
    if (!is_own)
      logs_.push_back({list_stored_log_files(directory), is_own, branch_.get_last_shared_index(directory)});
    for (const StoredLogFile& file : list_quarantined_log_files(directory)) logs_.push_back({{file}, is_own});
  }
}

std::vector<FrameCopy<SegmentFile>> FrameCopies::find_segments(LogIndex index,
                                                               bool includes_other_directories) {
  std::vector<FrameCopy<SegmentFile>> copies;
  std::vector<FrameCopy<SegmentFile>> contradicted_copies;
  for (size_t number = 0; number < (includes_other_directories ? frames_objects_.size() : 1); ++number) {
    const auto shared_indexes = read_shared_indexes(
        branch_, manifests_.empty() ? std::vector<SegmentFile>() : manifests_[number].find_files(index));
    for (const SegmentFile& file : frames_objects_[number].find_files(index)) {
      const auto entry = shared_indexes.find(file.path);
      // Without a manifest, only the replay shows the branch. So the object follows those that are on it.
      const LogIndex shared_index = entry == shared_indexes.end() ? UINT64_MAX - 1 : entry->second;
      if (shared_index < index) continue;
      if (const LogIndex side_index = branch_.get_last_index_on_side(file.path); side_index >= index) {
        copies.push_back({file, std::min(shared_index, side_index)});
      } else if (is_data_directory_) {
        contradicted_copies.push_back({file, shared_index});
      }
    }
  }
  std::ranges::stable_sort(copies, std::greater(), [](const FrameCopy<SegmentFile>& copy) {
    return std::pair(copy.last_shared_index, copy.file.range.first_index);
  });
  // The log that contradicts them may be what is false, and then the replay must reach it.
  std::ranges::copy(contradicted_copies, std::back_inserter(copies));
  return copies;
}

std::vector<FrameCopy<StoredLogFile>> FrameCopies::find_log_files(LogIndex index, bool includes_other_logs) {
  std::multimap<EntryId, FrameCopy<StoredLogFile>, std::greater<>> copies_by_last_id;
  for (Log& log : logs_) {
    const auto successor = std::ranges::upper_bound(log.files, index, {}, &StoredLogFile::first_index);
    if (successor == log.files.begin() || !(log.is_own || includes_other_logs) ||
        log.last_shared_index < index)
      continue;
    if (!log.last_id) log.last_id = read_last_frame_id(log.files);
    if (log.last_id->index >= index)
      copies_by_last_id.insert({*log.last_id, {*std::prev(successor), log.last_shared_index}});
  }
  std::vector<FrameCopy<StoredLogFile>> copies;
  copies.reserve(copies_by_last_id.size());
  for (const auto& [last_id, copy] : copies_by_last_id) copies.push_back(copy);
  return copies;
}

}  // namespace lemark
