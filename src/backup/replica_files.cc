#include "backup/replica_files.h"

#include <unistd.h>

#include "audit/log_scan.h"
#include "audit/segment_files.h"
#include "common/text.h"
#include "history/segment_store.h"
#include "history/uploaded_ranges.h"
#include "receipt/recovery.h"
#include "storage/log_file.h"

namespace lemark {
namespace {

// The last of `paths` that starts at or before `index`, or the end.
auto find_file_of(const auto& paths, LogIndex index) {
  const auto successor = paths.upper_bound(index);
  return successor == paths.begin() ? paths.end() : std::prev(successor);
}

Bytes read_history_object(const std::filesystem::path& local_path, const std::string& name,
                          const Extent& extent, const ArchivedPrefix::ArchiveLoader& load_archives) {
  Bytes content;
  std::string failure = describe_failure([&] {
    content = read_file(get_posix_file_system(), local_path);
    verify_extent(content, extent);
  });
  if (failure.empty()) return content;
  for (const std::shared_ptr<Archive>& archive : load_archives()) {
    failure = describe_failure([&] {
      content = archive->read_range(name, 0, extent.size);
      verify_extent(content, extent);
    });
    if (failure.empty()) return content;
  }
  throw_error(ErrorCode::not_found, "neither the replica nor an archive has {}: {}", name, failure);
}

}  // namespace

PinnedFiles::PinnedFiles(const std::filesystem::path& directory)
    : remaining_bytes_(get_posix_file_system().get_available_bytes(directory) / 8) {}

void PinnedFiles::pin_file(const std::filesystem::path& path) {
  const std::scoped_lock lock(mutex_);
  if (remaining_bytes_ == 0 || std::ssize(files_) >= sysconf(_SC_OPEN_MAX) / 4) return;
  describe_failure([&] {
    const auto file = get_posix_file_system().open_file(path, OpenMode::read_only);
    remaining_bytes_ -= std::min(remaining_bytes_, file->get_size());
    files_[path] = file;
  });
}

std::shared_ptr<const File> PinnedFiles::take_file(const std::filesystem::path& path) {
  const std::scoped_lock lock(mutex_);
  const auto node = files_.extract(path);
  return node ? node.mapped() : get_posix_file_system().open_file(path, OpenMode::read_only);
}

LogTail read_log_tail(const std::filesystem::path& data_directory) {
  LogTail tail;
  const std::vector<StoredLogFile> files = list_stored_log_files(data_directory);
  if (files.empty()) return tail;
  // It repeats the highest earlier certificate. A record that is being written ends the reading.
  LogFileReader reader(get_posix_file_system().open_file(files.back().path, OpenMode::read_only),
                       files.back().first_index);
  while (const std::optional<LogRecord> record = reader.read_record()) {
    const auto* frame = std::get_if<SharedFrame>(&*record);
    const auto certificate = frame != nullptr ? (*frame)->certificate : std::get<CommitCertificate>(*record);
    if (certificate) tail.certificates.push_back(*certificate);
    if (frame != nullptr && (*frame)->proposal)
      tail.last_checkpoint_index = (*frame)->header.get_last_id().index;
  }
  std::ranges::stable_sort(tail.certificates, {},
                           [](const CommitCertificate& entry) { return entry.checkpoint.id.index; });
  return tail;
}

ReplicaFrames::ReplicaFrames(const std::filesystem::path& data_directory, LogIndex first_index)
    : pinned_files_(data_directory) {
  for (const StoredLogFile& file : list_stored_log_files(data_directory))
    log_paths_[file.first_index] = file.path;
  if (exists(data_directory / "history")) {
    for (const std::string& name : get_posix_file_system().list_directory(data_directory / "history")) {
      const LogIndex index = std::strtoull(name.c_str(), nullptr, 10);
      if (name == format_local_object_name({index, index}, ObjectKind::frames))
        segment_paths_[index] = data_directory / "history" / name;
    }
  }
  for (const Paths* paths : {&log_paths_, &segment_paths_}) {
    const auto first = find_file_of(*paths, first_index);
    for (auto entry = first == paths->end() ? paths->begin() : first; entry != paths->end(); ++entry)
      pinned_files_.pin_file(entry->second);
  }
}

void ReplicaFrames::read_frames(IndexRange range, const std::function<void(const Frame&)>& visit_frame) {
  LogIndex next_index = range.first_index;
  // Returns false once the file has nothing more to add.
  const auto add_frame = [&](const Frame& frame) {
    if (frame.header.first_index == next_index) {
      visit_frame(frame);
      next_index += frame.header.entry_count;
    }
    return frame.header.first_index < next_index && next_index <= range.last_index;
  };
  while (next_index <= range.last_index) {
    const LogIndex initial_index = next_index;
    if (const auto log = find_file_of(log_paths_, next_index); log != log_paths_.end()) {
      LogFileReader reader(pinned_files_.take_file(log->second), log->first);
      reader.skip_to_frame(next_index);
      while (const std::optional<LogRecord> record = reader.read_record()) {
        if (const auto* frame = std::get_if<SharedFrame>(&*record); frame != nullptr && !add_frame(**frame))
          break;
      }
    }
    const auto segment = find_file_of(segment_paths_, next_index);
    if (next_index == initial_index && segment != segment_paths_.end()) {
      const auto file = pinned_files_.take_file(segment->second);
      for (const SharedFrame& frame :
           parse_frames(SharedBytes(read_file_range(*file, 0, file->get_size())))) {
        if (!add_frame(*frame)) break;
      }
    }
    if (next_index == initial_index) {
      throw_error(ErrorCode::not_found, "the replica has no intact copy of entry {}, and has not archived it",
                  next_index);
    }
  }
}

ArchivedPrefix::ArchivedPrefix(const std::filesystem::path& data_directory,
                               const ConfigurationHistory& history)
    : history_directory_(data_directory / "history") {
  // Of two ranges with one start, the later one replaces the earlier.
  std::multimap<LogIndex, std::pair<LogIndex, std::optional<CatalogEntry>>> ranges;
  for (const Recovery& recovery : list_recoveries(history)) {
    for (const LostRange& range : recovery.lost_ranges)
      ranges.insert({range.first_index, {range.last_index, std::nullopt}});
  }
  for (const CatalogEntry& entry : read_uploaded_entries(data_directory))
    ranges.insert({entry.record.range.first_index, {entry.record.range.last_index, entry}});
  for (const auto& [first_index, range] : ranges) {
    if (first_index > next_index_) break;
    if (range.first + 1 < next_index_) continue;
    next_index_ = range.first + 1;
    last_entry_ = range.second;
  }
}

MerkleFrontier ArchivedPrefix::read_frontier(const ArchiveLoader& load_archives) const {
  const auto get_local_path = [&](LogIndex index) {
    return history_directory_ / format_local_object_name({index, index}, ObjectKind::manifest);
  };
  const auto extract_frontier = [&](const SegmentManifest& manifest) {
    return build_frontier(make_manifest_node_reader(manifest), next_index_);
  };
  if (!last_entry_) return extract_frontier(read_segment_manifest(get_local_path(next_index_)));
  CatalogEntry entry = *last_entry_;
  while (entry.level > 0) {
    const Extent page = entry.record.manifest;
    entry =
        decode_catalog_page(read_history_object(history_directory_ / "catalog-pages" / to_hex(page.digest),
                                                format_page_name(page.digest), page, load_archives))
            .back();
  }
  const SegmentRecord& record = entry.record;
  return extract_frontier(parse_segment_manifest(
      read_history_object(get_local_path(record.range.first_index),
                          format_object_name(record.range, ObjectKind::manifest, record.manifest.digest),
                          record.manifest, load_archives)));
}

}  // namespace lemark
