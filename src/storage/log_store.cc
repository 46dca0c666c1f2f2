#include "storage/log_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <set>

#include "common/error.h"
#include "storage/log_segment.h"

namespace lemark {
namespace {

constexpr size_t max_buffered_bytes = size_t{1} << 20;
constexpr size_t max_cached_table_count = 16;

constexpr size_t replay_group_record_count = 128;
constexpr size_t replay_group_bytes = size_t{4} << 20;

using RecordFilter = std::function<bool(const LogRecord&)>;

bool is_frame_at(const std::optional<LogRecord>& record, LogIndex index) {
  const auto* frame = record ? std::get_if<SharedFrame>(&*record) : nullptr;
  return frame != nullptr && (*frame)->header.first_index == index;
}

}  // namespace

// A segment is identified by its first index. Only the last one, the active segment, is written.
// Every other segment is fully synced before its successor is created.
struct LogStore::State {
  std::filesystem::path get_segment_path(LogIndex segment) const {
    return directory / format_log_segment_name(segment);
  }

  void run_mutation(const std::function<void()>& mutation) {
    if (has_failed) throw_error(ErrorCode::io_failure, "an earlier write to {} failed", directory.string());
    has_failed = true;
    mutation();
    has_failed = false;
  }

  void flush_buffer() {
    if (buffer.empty()) return;
    active_file->write_at(written_offset, buffer);
    written_offset += buffer.size();
    buffer.clear();
  }

  void sync_active_segment() {
    flush_buffer();
    active_file->sync_data();
    synced_end_index = next_index;
    const std::lock_guard lock(mutex);
    synced_offset = written_offset;
  }

  // Makes `file` the active segment, with zeros from `offset` on, durably. Repeats the highest
  // certificate, so that the active segment always holds it.
  void activate_segment(LogIndex segment, std::shared_ptr<File> file, uint64_t offset) {
    buffer.clear();
    if (offset == 0) encode_segment_header(segment, buffer);
    if (highest_certificate) encode_log_record(*highest_certificate, segment, offset, buffer);
    if (file->get_size() > offset) {
      // Without this sync, a crash could keep a new record and the stale records that followed it.
      file->truncate_to(offset);
      file->sync_data();
    }
    file->allocate_space(options.segment_bytes);
    file->write_at(offset, buffer);
    file->sync_data();
    file_system.sync_directory(directory);

    const std::lock_guard lock(mutex);
    if (segment != active_segment) active_table = {};
    active_table.truncate_at(offset);
    segments.insert(segment);
    active_segment = segment;
    active_file = std::move(file);
    synced_offset = written_offset = offset + buffer.size();
    buffer.clear();
  }

  void start_segment(LogIndex segment) {
    if (active_file) {
      flush_buffer();
      active_file->truncate_to(written_offset);
      sync_active_segment();
    }
    // Followers rarely lag by a whole segment, and reusing cached pages is cheaper than growing the cache.
    if (previous_file) previous_file->evict_cached_pages();
    previous_file = active_file;
    activate_segment(segment, file_system.open_file(get_segment_path(segment), OpenMode::create_or_truncate),
                     0);
    next_index = segment;
  }

  std::filesystem::path make_damaged_path(LogIndex segment, uint64_t offset) {
    file_system.create_directories(directory / "damaged");
    for (unsigned number = 1;; ++number) {
      auto path = directory / "damaged" /
                  fmt::format("{}.from-{}.{}", format_log_segment_name(segment), offset, number);
      if (!file_system.has_path(path)) return path;
    }
  }

  // Highest first, with a sync after each, so that a crash leaves a prefix of the log.
  void drop_segments_from(LogIndex first_segment, bool should_quarantine) {
    while (!segments.empty() && *segments.rbegin() >= first_segment) {
      const LogIndex segment = *segments.rbegin();
      if (should_quarantine) {
        const auto target = make_damaged_path(segment, 0);
        spdlog::warn("{} does not continue the log; moving it to {}", get_segment_path(segment).string(),
                     target.string());
        publish_file(file_system, get_segment_path(segment), target);
      } else {
        file_system.remove_file(get_segment_path(segment));
      }
      file_system.sync_directory(directory);
      segments.erase(segment);
    }
  }

  void quarantine_tail(LogIndex segment, File& file, uint64_t offset, uint64_t data_end) {
    file.truncate_to(data_end);  // Frees the preallocated space for the copy.
    const auto target = make_damaged_path(segment, offset);
    spdlog::warn("{} has a torn, damaged or rejected record at offset {}; moving {} bytes to {}",
                 get_segment_path(segment).string(), offset, data_end - offset, target.string());
    replace_file(file_system, target, read_file_range(file, offset, data_end - offset));
  }

  bool replay_record(const LogRecord& record, LogIndex first_index, const RecordFilter& accept_record) {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      const FrameHeader& header = (*frame)->header;
      if (header.first_index != next_index) return false;
      const LogIndex end_index = header.first_index + header.entry_count;
      if (end_index > first_index && (next_index < first_index || !accept_record(record))) return false;
      next_index = end_index;
      return true;
    }
    const auto& certificate = std::get<CommitCertificate>(record);
    if (!is_highest(certificate)) return true;
    if (certificate.checkpoint.id.index >= first_index && !accept_record(record)) return false;
    highest_certificate = certificate;
    return true;
  }

  bool is_highest(const CommitCertificate& certificate) const {
    return !highest_certificate || certificate.checkpoint.id.index > highest_certificate->checkpoint.id.index;
  }

  // Replays the next records of `reader`, and moves `offset` past each accepted one. Returns false at the end
  // of the records, or at a rejected one.
  bool replay_group(LogSegmentReader& reader, uint64_t& offset, LogIndex first_index,
                    const RecordFilter& accept_record, const FramePreview& preview_frames) {
    std::vector<std::pair<LogRecord, uint64_t>> records;
    std::vector<SharedFrame> frames;
    while (records.size() < replay_group_record_count && reader.get_offset() - offset < replay_group_bytes) {
      auto record = reader.read_record();
      if (!record) break;
      const auto* frame = std::get_if<SharedFrame>(&*record);
      if (frame != nullptr && (*frame)->header.first_index >= first_index) frames.push_back(*frame);
      records.emplace_back(std::move(*record), reader.get_offset());
    }
    if (preview_frames) preview_frames(frames);
    for (const auto& [record, end_offset] : records) {
      const LogIndex record_index = next_index;
      if (!replay_record(record, first_index, accept_record)) return false;
      if (next_index != record_index) active_table.add_frame(record_index, offset);
      offset = end_offset;
    }
    return !records.empty();
  }

  // Returns true if the next segment continues this one. Otherwise this one becomes the active segment.
  bool replay_segment(LogIndex segment, LogIndex first_index, const RecordFilter& accept_record,
                      const FramePreview& preview_frames) {
    auto file = file_system.open_file(get_segment_path(segment), OpenMode::read_write);
    if (segment == *segments.rbegin()) {
      // After a failed sync, Linux keeps pages in the cache that never reached the disk.
      file->sync_data();
      file->evict_cached_pages();
    }
    LogSegmentReader reader(file, segment);
    active_segment = next_index = segment;
    active_table = {};
    uint64_t offset = reader.get_offset();
    while (replay_group(reader, offset, first_index, accept_record, preview_frames)) {
    }
    const uint64_t data_end = reader.find_data_end();
    const auto successor = segments.upper_bound(segment);
    if (data_end == offset && successor != segments.end() && *successor == next_index) return true;
    drop_segments_from(segment + 1, true);
    if (data_end > offset) quarantine_tail(segment, *file, offset, data_end);
    activate_segment(segment, std::move(file), offset);
    return false;
  }

  void replay_log(LogIndex first_index, const RecordFilter& accept_record,
                  const FramePreview& preview_frames = {}) {
    active_file.reset();
    highest_certificate.reset();
    auto segment = segments.upper_bound(first_index);
    if (segment == segments.begin()) {
      drop_segments_from(0, true);
    } else {
      for (--segment; replay_segment(*segment, first_index, accept_record, preview_frames);) ++segment;
    }
    if (!active_file || next_index < first_index) start_segment(first_index);
    synced_end_index = next_index;
  }

  // Removes the frames from `index` on. If no frame holds `index`, the log ends before it.
  void truncate_from(LogIndex index) {
    if (index >= next_index) return;
    synced_end_index = std::min(synced_end_index, index);
    flush_buffer();
    const std::lock_guard lock(mutex);
    ++truncation_count;
    cached_tables.clear();
    drop_segments_from(index + 1, false);
    if (highest_certificate && highest_certificate->checkpoint.id.index >= index) highest_certificate.reset();
    if (segments.empty()) {
      active_file.reset();
      return start_segment(index);
    }
    const LogIndex segment = *segments.rbegin();
    auto file = file_system.open_file(get_segment_path(segment), OpenMode::read_write);
    if (segment != active_segment) active_table = {};
    active_segment = segment;
    LogSegmentReader reader(file, segment, active_table.find_offset(index));
    reader.skip_to_frame(index, &active_table);
    const uint64_t offset = reader.get_offset();
    if (!reader.is_at_end() && !is_frame_at(reader.read_record(), index)) {
      throw_error(ErrorCode::corrupt_data, "cannot truncate {}: no valid frame starts at index {}",
                  get_segment_path(segment).string(), index);
    }
    activate_segment(segment, std::move(file), offset);
    next_index = index;
  }

  // Returns a reader at or shortly before the frame that holds `index`.
  LogSegmentReader open_reader(LogIndex index) {
    std::unique_lock lock(mutex);
    const auto successor = segments.upper_bound(index);
    if (successor == segments.begin())
      throw_error(ErrorCode::not_found, "the log starts after index {}", index);
    const LogIndex segment = *std::prev(successor);
    if (segment == active_segment) {
      return {active_file, segment, active_table.find_offset(index), synced_offset};
    }
    const auto cached = std::ranges::find(cached_tables, segment, &CachedTable::segment);
    if (cached != cached_tables.end()) return {cached->file, segment, cached->table.find_offset(index)};
    const uint64_t initial_truncation_count = truncation_count;
    lock.unlock();

    CachedTable entry{segment, file_system.open_file(get_segment_path(segment), OpenMode::read_only)};
    LogSegmentReader(entry.file, segment).skip_to_frame(UINT64_MAX, &entry.table);
    LogSegmentReader reader(entry.file, segment, entry.table.find_offset(index));
    lock.lock();
    if (truncation_count == initial_truncation_count && segments.contains(segment)) {
      if (cached_tables.size() == max_cached_table_count) cached_tables.pop_front();
      cached_tables.push_back(std::move(entry));
    }
    return reader;
  }

  std::vector<SharedFrame> read_segment_frames(LogIndex index, size_t max_bytes) {
    LogSegmentReader reader = open_reader(index);
    reader.skip_to_frame(index);
    std::vector<SharedFrame> frames;
    for (size_t total_bytes = 0; frames.empty() || total_bytes < max_bytes;) {
      const auto record = reader.read_record();
      if (!record) break;
      const auto* frame = std::get_if<SharedFrame>(&*record);
      if (frame == nullptr) continue;
      if ((*frame)->header.first_index > index || (*frame)->header.get_last_id().index < index) break;
      index = (*frame)->header.get_last_id().index + 1;
      total_bytes += (*frame)->encoded.size();
      frames.push_back(*frame);
    }
    if (!frames.empty()) return frames;
    if (reader.is_at_end()) throw_error(ErrorCode::not_found, "the log has no frame at index {}", index);
    throw_error(ErrorCode::corrupt_data, "the frame at index {} in {} is damaged", index, directory.string());
  }

  uint64_t get_truncation_count() {
    const std::lock_guard lock(mutex);
    return truncation_count;
  }

  FileSystem& file_system;
  const std::filesystem::path directory;
  const LogStoreOptions options;

  // Only the writer uses these.
  bool has_failed = false;
  LogIndex next_index = 0;
  LogIndex synced_end_index = 0;  // The entries below it are durable.
  uint64_t written_offset = 0;
  Bytes buffer;  // The records after written_offset.
  std::optional<CommitCertificate> highest_certificate;
  std::shared_ptr<File> previous_file;

  // `mutex` guards these. An append or a sync never holds it during I/O; a truncation does.
  struct CachedTable {
    LogIndex segment = 0;
    std::shared_ptr<File> file;
    FrameOffsetTable table;
  };
  std::recursive_mutex mutex;
  std::set<LogIndex> segments;
  LogIndex active_segment = 0;
  std::shared_ptr<File> active_file;
  FrameOffsetTable active_table;
  uint64_t synced_offset = 0;
  uint64_t truncation_count = 0;
  std::deque<CachedTable> cached_tables;
};

LogStore::LogStore(FileSystem& file_system, const std::filesystem::path& directory, LogStoreOptions options)
    : state_(new State{file_system, directory, options}) {
  file_system.create_directories(directory);
  for (const LogIndex segment : list_log_segments(file_system, directory)) state_->segments.insert(segment);
}

LogStore::~LogStore() = default;

void LogStore::replay_records(LogIndex first_index, const RecordFilter& accept_record,
                              const FramePreview& preview_frames) {
  state_->run_mutation([&] { state_->replay_log(first_index, accept_record, preview_frames); });
}

void LogStore::append_record(const LogRecord& record) {
  State& state = *state_;
  state.run_mutation([&] {
    if (const auto* frame = std::get_if<SharedFrame>(&record)) {
      const FrameHeader& header = (*frame)->header;
      LEMARK_CHECK(header.first_index == state.next_index, "frame starts at index {}, expected {}",
                   header.first_index, state.next_index);
      const uint64_t end_offset = state.written_offset + state.buffer.size() + (*frame)->encoded.size();
      if (end_offset > state.options.segment_bytes && state.next_index != state.active_segment) {
        state.start_segment(header.first_index);
      }
      state.next_index += header.entry_count;
      const std::lock_guard lock(state.mutex);
      state.active_table.add_frame(header.first_index, state.written_offset + state.buffer.size());
    } else if (state.is_highest(std::get<CommitCertificate>(record))) {
      state.highest_certificate = std::get<CommitCertificate>(record);
    }
    encode_log_record(record, state.active_segment, state.written_offset, state.buffer);
    if (state.buffer.size() >= max_buffered_bytes) state.flush_buffer();
  });
}

void LogStore::truncate_after(LogIndex last_index) {
  state_->run_mutation([&] { state_->truncate_from(last_index + 1); });
}

void LogStore::sync_records() {
  state_->run_mutation([&] { state_->sync_active_segment(); });
}

LogIndex LogStore::get_synced_index() const { return std::max<LogIndex>(state_->synced_end_index, 1) - 1; }

void LogStore::restart_at(LogIndex next_index) {
  State& state = *state_;
  state.run_mutation([&] {
    if (!state.active_file) {
      state.replay_log(state.segments.empty() ? next_index : *state.segments.rbegin(),
                       [](const LogRecord&) { return true; });
    }
    // Without a certificate, what precedes the active segment may still be committed history.
    const auto& certificate = state.highest_certificate;
    state.truncate_from(
        std::min(next_index, certificate ? certificate->checkpoint.get_tree_size() : state.active_segment));
    if (state.next_index == next_index) return state.sync_active_segment();
    state.start_segment(next_index);
    state.synced_end_index = next_index;
  });
}

void LogStore::remove_segments_below(LogIndex index) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  while (state.segments.size() > 1 && *std::next(state.segments.begin()) <= index) {
    const LogIndex segment = state.segments.extract(state.segments.begin()).value();
    std::erase_if(state.cached_tables, [&](const auto& entry) { return entry.segment == segment; });
    lock.unlock();
    state.file_system.remove_file(state.get_segment_path(segment));
    lock.lock();
  }
}

std::vector<SharedFrame> LogStore::read_frames(LogIndex index, size_t max_bytes) const {
  while (true) {
    const uint64_t truncation_count = state_->get_truncation_count();
    auto result = capture_error([&] { return state_->read_segment_frames(index, max_bytes); });
    // A read that overlaps a truncation could mix removed frames with their replacements.
    if (truncation_count != state_->get_truncation_count()) continue;
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    return std::get<0>(std::move(result));
  }
}

std::vector<std::string> scan_log_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                            const std::function<void(const LogRecord&)>& visit_record) {
  std::vector<std::string> descriptions;
  for (const LogIndex segment : list_log_segments(file_system, directory)) {
    const auto path = directory / format_log_segment_name(segment);
    LogSegmentReader reader(file_system.open_file(path, OpenMode::read_only), segment);
    while (const auto record = reader.read_record()) visit_record(*record);
    const uint64_t data_end = reader.find_data_end();
    if (data_end == reader.get_offset()) continue;
    descriptions.push_back(
        fmt::format("{}: bytes {} to {} are torn or damaged", path.string(), reader.get_offset(), data_end));
  }
  return descriptions;
}

}  // namespace lemark
