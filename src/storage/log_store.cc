#include "storage/log_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <set>

#include "io/no_space_error.h"
#include "storage/log_file.h"

namespace lemark {
namespace {

constexpr size_t max_buffered_bytes = size_t{1} << 20;
constexpr size_t max_cached_table_count = 16;
constexpr uint64_t eviction_step_count = 32;
constexpr std::string_view copy_extension = ".tmp";

constexpr size_t replay_group_record_count = 128;
constexpr size_t replay_group_bytes = size_t{4} << 20;

using RecordFilter = std::function<bool(const LogRecord&)>;

bool is_frame_at(const std::optional<LogRecord>& record, LogIndex index) {
  const auto* frame = record ? std::get_if<SharedFrame>(&*record) : nullptr;
  return frame != nullptr && (*frame)->header.first_index == index;
}

}  // namespace

// A file is identified by its first index. Only the last one, the active file, is written.
// Every other file is fully synced before its successor is created.
struct LogStore::State {
  std::filesystem::path get_file_path(LogIndex log_file) const {
    return directory / format_log_file_name(log_file);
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
    evict_previous_file_prefix();
  }

  // Followers rarely lag by a whole file, and reusing cached pages is cheaper than growing the cache. To
  // evict a whole file takes about 10 ms, so that is done in steps, while the active file's last quarter is
  // written.
  void evict_previous_file_prefix() {
    const uint64_t step_bytes = std::max<uint64_t>(options.segment_bytes / eviction_step_count, 1);
    const uint64_t unused_bytes = options.segment_bytes - std::min(options.segment_bytes, written_offset);
    const uint64_t retained_bytes = std::min(options.segment_bytes, 4 * unused_bytes);
    const uint64_t size = (options.segment_bytes - retained_bytes) / step_bytes * step_bytes;
    if (previous_file && size > evicted_bytes) previous_file->evict_cached_prefix(evicted_bytes = size);
  }

  void sync_active_file() {
    flush_buffer();
    active_file->sync_data();
    synced_end_index = next_index;
    const std::lock_guard lock(mutex);
    synced_offset = written_offset;
  }

  // Makes `file` the active file, with zeros from `offset` on, durably. Repeats the highest
  // certificate, so that the active file always holds it.
  void activate_log_file(LogIndex log_file, std::shared_ptr<File> file, uint64_t offset) {
    buffer.clear();
    if (offset == 0) encode_log_file_header(log_file, buffer);
    if (highest_certificate) encode_log_record(*highest_certificate, log_file, offset, buffer);
    if (file->get_size() > offset) {
      // Without this sync, a crash could keep a new record and the stale records that followed it.
      file->truncate_to(offset);
      file->sync_data();
    }
    try {
      file->allocate_space(options.segment_bytes);
      allocated_bytes = options.segment_bytes;
    } catch (const NoSpaceError&) {
      // The file grows with each record instead, which only makes its syncs slower.
      file->truncate_to(offset);
      allocated_bytes = 0;
    }
    file->write_at(offset, buffer);
    file->sync_data();
    file_system.sync_directory(directory);

    const std::lock_guard lock(mutex);
    if (log_file != active_log_file) active_table = {};
    active_table.truncate_at(offset);
    log_files.insert(log_file);
    active_log_file = log_file;
    active_file = std::move(file);
    is_active_file_guarded = false;
    synced_offset = written_offset = offset + buffer.size();
    buffer.clear();
  }

  // The header lies within one sector, so a crash leaves the old or the new one.
  void guard_active_file() {
    if (std::exchange(is_active_file_guarded, true)) return;
    Bytes header;
    encode_log_file_header(active_log_file, header, LogFileVersion::guarded);
    active_file->write_at(0, header);
  }

  void start_file(LogIndex log_file) {
    if (active_file) {
      flush_buffer();
      active_file->truncate_to(written_offset);
      sync_active_file();
    }
    if (previous_file) previous_file->evict_cached_pages();
    previous_file = active_file;
    evicted_bytes = 0;
    activate_log_file(log_file, file_system.open_file(get_file_path(log_file), OpenMode::create_or_truncate),
                      0);
    next_index = log_file;
  }

  std::filesystem::path make_damaged_path(LogIndex log_file, uint64_t offset) {
    file_system.create_directories(directory / "damaged");
    for (unsigned number = 1;; ++number) {
      auto path = directory / "damaged" /
                  fmt::format("{}.from-{}.{}", format_log_file_name(log_file), offset, number);
      if (!file_system.has_path(path)) return path;
    }
  }

  // Highest first, with a sync after each, so that a crash leaves a prefix of the log.
  void drop_log_files_from(LogIndex first_file, bool should_quarantine) {
    while (!log_files.empty() && *log_files.rbegin() >= first_file) {
      const LogIndex log_file = *log_files.rbegin();
      if (should_quarantine) {
        const auto target = make_damaged_path(log_file, 0);
        spdlog::warn("{} does not continue the log; moving it to {}", get_file_path(log_file).string(),
                     target.string());
        publish_file(file_system, get_file_path(log_file), target);
      } else {
        file_system.remove_file(get_file_path(log_file));
      }
      file_system.sync_directory(directory);
      log_files.erase(log_file);
    }
  }

  // Returns the file that continues the log.
  std::shared_ptr<File> quarantine_tail(LogIndex log_file, std::shared_ptr<File> file, uint64_t offset,
                                        uint64_t data_end) {
    Bytes tail(data_end - offset);
    const bool is_readable = read_around_damage(*file, offset, tail) == 0;
    file->truncate_to(data_end);  // Frees the preallocated space for the copy.
    if (!is_readable) return quarantine_unreadable_file(log_file, *file, offset);
    const auto target = make_damaged_path(log_file, offset);
    spdlog::warn("{} has a torn, damaged or rejected record at offset {}; moving {} bytes to {}",
                 get_file_path(log_file).string(), offset, data_end - offset, target.string());
    replace_file(file_system, target, tail);
    return file;
  }

  // A copy would lack the unreadable blocks, so the original moves, and its records below `offset` are
  // copied.
  std::shared_ptr<File> quarantine_unreadable_file(LogIndex log_file, const File& file, uint64_t offset) {
    const std::filesystem::path path = get_file_path(log_file);
    const std::filesystem::path temporary_path = path.string() + std::string(copy_extension);
    const auto copy = file_system.open_file(temporary_path, OpenMode::create_or_truncate);
    copy->write_at(0, read_file_range(file, 0, offset));
    copy->sync_data();
    file_system.sync_directory(directory);
    const auto target = make_damaged_path(log_file, 0);
    spdlog::warn("{} is unreadable after offset {}; moving it to {}", path.string(), offset, target.string());
    publish_file(file_system, path, target);
    publish_file(file_system, temporary_path, path);
    return file_system.open_file(path, OpenMode::read_write);
  }

  // Completes or undoes an interrupted quarantine_unreadable_file. The copy is whole once the original is
  // gone.
  void resolve_copies() {
    for (const std::string& name : file_system.list_directory(directory)) {
      if (!name.ends_with(fmt::format(".log{}", copy_extension))) continue;
      const std::filesystem::path path = (directory / name).replace_extension();
      if (file_system.has_path(path)) {
        file_system.remove_file(directory / name);
        file_system.sync_directory(directory);
      } else {
        publish_file(file_system, directory / name, path);
      }
    }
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
  bool replay_group(LogFileReader& reader, uint64_t& offset, LogIndex first_index,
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

  // Returns true if the next file continues this one. Otherwise this one becomes the active file.
  bool replay_log_file(LogIndex log_file, LogIndex first_index, const RecordFilter& accept_record,
                       const FramePreview& preview_frames) {
    auto file = file_system.open_file(get_file_path(log_file), OpenMode::read_write);
    if (log_file == *log_files.rbegin()) {
      // After a failed sync, Linux keeps pages in the cache that never reached the disk.
      file->sync_data();
      file->evict_cached_pages();
    }
    LogFileReader reader(file, log_file);
    active_log_file = next_index = log_file;
    active_table = {};
    uint64_t offset = reader.get_offset();
    while (replay_group(reader, offset, first_index, accept_record, preview_frames)) {
    }
    const uint64_t data_end = reader.find_data_end();
    const auto successor = log_files.upper_bound(log_file);
    if (data_end == offset && successor != log_files.end() && *successor == next_index) return true;
    drop_log_files_from(log_file + 1, true);
    if (data_end > offset) file = quarantine_tail(log_file, file, offset, data_end);
    activate_log_file(log_file, std::move(file), offset);
    return false;
  }

  void replay_log(LogIndex first_index, const RecordFilter& accept_record,
                  const FramePreview& preview_frames = {}) {
    const std::lock_guard lock(mutex);
    ++truncation_count;
    cached_tables.clear();
    active_file.reset();
    highest_certificate.reset();
    auto log_file = log_files.upper_bound(first_index);
    if (log_file == log_files.begin()) {
      drop_log_files_from(0, true);
    } else {
      for (--log_file; replay_log_file(*log_file, first_index, accept_record, preview_frames);) ++log_file;
    }
    if (!active_file || next_index < first_index) start_file(first_index);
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
    drop_log_files_from(index + 1, false);
    if (highest_certificate && highest_certificate->checkpoint.id.index >= index) highest_certificate.reset();
    if (log_files.empty()) {
      active_file.reset();
      return start_file(index);
    }
    const LogIndex log_file = *log_files.rbegin();
    auto file = file_system.open_file(get_file_path(log_file), OpenMode::read_write);
    if (log_file != active_log_file) active_table = {};
    active_log_file = log_file;
    LogFileReader reader(file, log_file, active_table.find_offset(index));
    reader.skip_to_frame(index, &active_table);
    const uint64_t offset = reader.get_offset();
    if (!reader.is_at_end() && !is_frame_at(reader.read_record(), index)) {
      throw_error(ErrorCode::corrupt_data, "cannot truncate {}: no valid frame starts at index {}",
                  get_file_path(log_file).string(), index);
    }
    activate_log_file(log_file, std::move(file), offset);
    next_index = index;
  }

  // Returns a reader at or shortly before the frame that holds `index`.
  LogFileReader open_reader(LogIndex index) {
    std::unique_lock lock(mutex);
    const auto successor = log_files.upper_bound(index);
    if (successor == log_files.begin())
      throw_error(ErrorCode::not_found, "the log starts after index {}", index);
    const LogIndex log_file = *std::prev(successor);
    // An aborted replay leaves no active file.
    if (log_file == active_log_file && active_file) {
      return {active_file, log_file, active_table.find_offset(index), synced_offset};
    }
    const auto cached = std::ranges::find(cached_tables, log_file, &CachedTable::log_file);
    if (cached != cached_tables.end()) return {cached->file, log_file, cached->table.find_offset(index)};
    const uint64_t initial_truncation_count = truncation_count;
    lock.unlock();

    CachedTable entry{log_file, file_system.open_file(get_file_path(log_file), OpenMode::read_only)};
    LogFileReader(entry.file, log_file).skip_to_frame(UINT64_MAX, &entry.table);
    LogFileReader reader(entry.file, log_file, entry.table.find_offset(index));
    lock.lock();
    if (truncation_count == initial_truncation_count && log_files.contains(log_file)) {
      if (cached_tables.size() == max_cached_table_count) cached_tables.pop_front();
      cached_tables.push_back(std::move(entry));
    }
    return reader;
  }

  std::vector<SharedFrame> read_log_file_frames(LogIndex index, size_t max_bytes) {
    LogFileReader reader = open_reader(index);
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
  bool is_active_file_guarded = false;
  LogIndex next_index = 0;
  LogIndex synced_end_index = 0;  // The entries below it are durable.
  uint64_t written_offset = 0;
  uint64_t allocated_bytes = 0;  // The preallocated size of the active file.
  Bytes buffer;                  // The records after written_offset.
  std::optional<CommitCertificate> highest_certificate;
  std::shared_ptr<File> previous_file;
  uint64_t evicted_bytes = 0;  // At the start of previous_file.

  // `mutex` guards these. An append or a sync never holds it during I/O; a truncation or a replay does.
  struct CachedTable {
    LogIndex log_file = 0;
    std::shared_ptr<File> file;
    FrameOffsetTable table;
  };
  std::recursive_mutex mutex;
  std::set<LogIndex> log_files;
  LogIndex active_log_file = 0;
  std::shared_ptr<File> active_file;
  FrameOffsetTable active_table;
  uint64_t synced_offset = 0;
  uint64_t truncation_count = 0;
  std::deque<CachedTable> cached_tables;
};

LogStore::LogStore(FileSystem& file_system, const std::filesystem::path& directory, LogStoreOptions options)
    : state_(new State{file_system, directory, options}) {
  file_system.create_directories(directory);
  state_->resolve_copies();
  for (const LogIndex log_file : list_log_files(file_system, directory)) state_->log_files.insert(log_file);
}

LogStore::~LogStore() = default;

LogIndex LogStore::find_contiguous_start() const {
  const std::set<LogIndex>& log_files = state_->log_files;
  if (log_files.empty()) return 1;
  LogIndex start_index = *log_files.rbegin();
  for (auto log_file = std::next(log_files.rbegin()); log_file != log_files.rend(); ++log_file) {
    LogFileReader reader(state_->file_system.open_file(state_->get_file_path(*log_file), OpenMode::read_only),
                         *log_file);
    reader.skip_to_frame(start_index - 1);
    if (!reader.read_record()) break;
    start_index = *log_file;
  }
  return start_index;
}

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
      if (end_offset > state.options.segment_bytes && state.next_index != state.active_log_file) {
        state.start_file(header.first_index);
      }
      if ((*frame)->get_version() >= guarded_format_version) state.guard_active_file();
      state.next_index += header.entry_count;
      const std::lock_guard lock(state.mutex);
      state.active_table.add_frame(header.first_index, state.written_offset + state.buffer.size());
    } else if (state.is_highest(std::get<CommitCertificate>(record))) {
      state.highest_certificate = std::get<CommitCertificate>(record);
    }
    encode_log_record(record, state.active_log_file, state.written_offset, state.buffer);
    if (state.buffer.size() >= max_buffered_bytes) state.flush_buffer();
  });
}

void LogStore::truncate_after(LogIndex last_index) {
  state_->run_mutation([&] { state_->truncate_from(last_index + 1); });
}

void LogStore::sync_records() {
  state_->run_mutation([&] { state_->sync_active_file(); });
}

LogIndex LogStore::get_synced_index() const { return std::max<LogIndex>(state_->synced_end_index, 1) - 1; }

uint64_t LogStore::get_preallocated_bytes() const {
  const uint64_t segment_bytes = state_->active_file ? state_->allocated_bytes : 0;
  return segment_bytes - std::min(segment_bytes, state_->written_offset + state_->buffer.size());
}

void LogStore::restart_at(LogIndex next_index) {
  State& state = *state_;
  state.run_mutation([&] {
    const auto replay_last_file = [&] {
      state.replay_log(state.log_files.empty() ? next_index : *state.log_files.rbegin(),
                       [](const LogRecord&) { return true; });
    };
    if (!state.active_file) replay_last_file();
    // Without a certificate, what precedes the active file may still be committed history.
    const auto& certificate = state.highest_certificate;
    const LogIndex end_index =
        std::min(next_index, certificate ? certificate->checkpoint.get_tree_size() : state.active_log_file);
    try {
      state.truncate_from(end_index);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::corrupt_data) throw;
      // The cut is in an older file, which no replay has checked. This one quarantines its damage.
      replay_last_file();
      state.truncate_from(end_index);
    }
    if (state.next_index == next_index) return state.sync_active_file();
    state.start_file(next_index);
    state.synced_end_index = next_index;
  });
}

void LogStore::remove_files_below(LogIndex index) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  while (state.log_files.size() > 1 && *std::next(state.log_files.begin()) <= index) {
    const LogIndex log_file = state.log_files.extract(state.log_files.begin()).value();
    std::erase_if(state.cached_tables, [&](const auto& entry) { return entry.log_file == log_file; });
    lock.unlock();
    state.file_system.remove_file(state.get_file_path(log_file));
    lock.lock();
  }
}

LogIndex LogStore::find_next_file_index(LogIndex index) const {
  const std::lock_guard lock(state_->mutex);
  const auto log_file = state_->log_files.upper_bound(index);
  return log_file == state_->log_files.end() ? UINT64_MAX : *log_file;
}

std::vector<SharedFrame> LogStore::read_frames(LogIndex index, size_t max_bytes) const {
  while (true) {
    const uint64_t truncation_count = state_->get_truncation_count();
    auto result = capture_error([&] { return state_->read_log_file_frames(index, max_bytes); });
    // A read that overlaps a truncation could mix removed frames with their replacements.
    if (truncation_count != state_->get_truncation_count()) continue;
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    return std::get<0>(std::move(result));
  }
}

std::vector<std::string> scan_log_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                            const std::function<void(const LogRecord&)>& visit_record) {
  std::vector<std::string> descriptions;
  for (const LogIndex log_file : list_log_files(file_system, directory)) {
    if (auto description = scan_log_file(file_system, directory, log_file, visit_record))
      descriptions.push_back(std::move(*description));
  }
  return descriptions;
}

}  // namespace lemark
