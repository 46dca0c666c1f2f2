#include "trace/trace_writer.h"

#include "common/clock.h"
#include "io/no_space_error.h"
#include "trace/trace_reader.h"

namespace lemark {
namespace {

// A nearly full volume gets smaller segments, down to this size.
constexpr size_t min_segment_bytes = size_t{64} << 10;
constexpr Duration max_fast_sync_duration = std::chrono::milliseconds(500);

const std::filesystem::path& ensure_directory(const std::filesystem::path& directory) {
  get_posix_file_system().create_directories(directory);
  return directory;
}

void truncate_file(const std::filesystem::path& directory, TracePosition end) {
  const auto path = get_trace_file_path(directory, end.file_number);
  get_posix_file_system().open_file(path, OpenMode::read_write)->truncate_to(end.offset);
}

}  // namespace

TraceWriter::TraceWriter(TraceWriterOptions options, const SigningKey& key)
    : options_(std::move(options)),
      key_(key),
      volatile_position_(ensure_directory(options_.directory), key.get_public_key()),
      anchor_(options_.anchor_path) {
  const std::optional<TraceAnchor> anchor = load_trace_anchor(options_.anchor_path);
  if (!options_.backups && anchor && options_.vote_without_backup &&
      has_synced_vote(options_.directory, *anchor, *options_.vote_without_backup)) {
    options_.backups.emplace();
  }
  const TraceFileHeader header =
      recover_trace(options_.directory, anchor, volatile_position_.load_position(anchor),
                    std::exchange(options_.backups, {}));
  start_file(create_file(header.file_number), header);
  sync_file(*trace_file_);
  // Only now, because the previous anchor is the evidence for the header.
  anchor_.publish_anchor(position_);
  volatile_position_.store_pending_position({});
  remove_unused_space(header);
  next_file_ =
      std::async(std::launch::async, [this, number = header.file_number + 1] { return create_file(number); });
}

FileSystem& TraceWriter::select_file_system() {
  FileSystem& base = options_.file_system != nullptr ? *options_.file_system : get_posix_file_system();
  if (options_.disk_space == nullptr) return base;
  return waiting_file_system_.emplace(base, *options_.disk_space, WritePriority::essential);
}

TraceWriter::~TraceWriter() {
  try {
    if (trace_file_) close_trace();
  } catch (const Error& error) {
    fmt::print(stderr, "cannot close the trace: {}\n", error.what());
  }
}

void TraceWriter::close_trace() {
  append_records(encoder_.encode_seal(TraceFileEnd::stopped, key_));
  last_sync_position_ = position_;
  const TraceFile trace_file = std::exchange(trace_file_, nullptr);
  get_posix_file_system().remove_file(next_file_.get()->get_path());
  sync_file(*trace_file);
  if (background_sync_.valid()) background_sync_.get();
  save_synced_position(position_);
  truncate_file(options_.directory, position_);
  volatile_position_.remove_file();
}

void TraceWriter::record_event(const TraceEvent& event) {
  // The space for an event, a periodic seal and a closing seal.
  if (position_.offset + 3 * max_trace_record_bytes > trace_file_->get_bytes().size()) rotate_file();
  const Timestamp now = get_current_timestamp();
  append_records(encoder_.encode_event(event, now));
  if (encoder_.get_context().unsealed_event_count == max_unsealed_event_count)
    append_records(encoder_.encode_seal(TraceFileEnd::none, key_));
  if (last_sync_time_ != 0) return sync_if_due(now);
  // The first event names the process, which no peer may cite unless the trace has it.
  last_sync_time_ = now;
  sync_events();
}

void TraceWriter::prepare_send() {
  if (last_sync_position_ != position_) sync_if_due(get_current_timestamp());
}

PendingBackup TraceWriter::prepare_backup() {
  PendingBackup backup{.ring_bytes = TraceBackupBuffer::ring_bytes};
  backup_buffer_.drop_synced_records(unpack_position(packed_synced_position_));
  if (!backup_buffer_.can_take_backup()) {
    backup.sync_trace = prepare_sync();
    backup_buffer_.drop_synced_records(position_);
  }
  backup.content = backup_buffer_.take_backup();
  return backup;
}

void TraceWriter::sync_events() {
  if (unpack_position(packed_synced_position_) == position_) return;
  prepare_sync()();
  backup_buffer_.drop_synced_records(position_);
}

TraceWriter::TraceFile TraceWriter::allocate_file(const std::filesystem::path& path) const {
  size_t size = options_.segment_bytes;
  TraceFile trace_file;
  const auto map_file = [&] {
    while (!trace_file) {
      try {
        trace_file = std::make_shared<MappedFile>(path, size);
      } catch (const NoSpaceError&) {
        if (size <= min_segment_bytes) throw;
        size /= 2;
      }
    }
  };
  options_.disk_space != nullptr ? options_.disk_space->run_write(WritePriority::essential, map_file)
                                 : map_file();
  return trace_file;
}

// On a full copy-on-write file system, a store to a mapping raises SIGBUS, while a system call can wait.
void TraceWriter::sync_file(const MappedFile& trace_file) {
  appender_.wait_for_writes();
  const auto start_time = std::chrono::steady_clock::now();
  trace_file.sync_data();
  const bool is_full = options_.disk_space != nullptr && options_.disk_space->has_exhausted_volume();
  if (is_full || std::chrono::steady_clock::now() - start_time > max_fast_sync_duration) {
    appender_.record_slow_disk();
  } else {
    appender_.record_fast_sync();
  }
}

TraceWriter::TraceFile TraceWriter::create_file(uint64_t file_number) const {
  TraceFile trace_file = allocate_file(get_trace_file_path(options_.directory, file_number));
  trace_file->sync_data();
  get_posix_file_system().sync_directory(options_.directory);
  return trace_file;
}

void TraceWriter::start_file(TraceFile trace_file, TraceFileHeader header) {
  header.replica = options_.replica;
  header.public_key = key_.get_public_key();
  header.capacity_bytes = trace_file->get_bytes().size();
  trace_file_ = std::move(trace_file);
  position_ = {header.file_number, 0};
  encoder_ = {};
  Bytes records = to_bytes(encoder_.encode_header(header));
  ByteWriter(records).write_raw(encoder_.encode_seal(TraceFileEnd::none, key_));
  append_records(records);
}

void TraceWriter::rotate_file() {
  TraceFile next_file = next_file_.get();
  append_records(encoder_.encode_seal(TraceFileEnd::rotated, key_));
  TraceFile previous_file = trace_file_;
  start_file(std::move(next_file), {.file_number = position_.file_number + 1,
                                    .previous_end = TraceFileEnd::rotated,
                                    .previous_position = position_,
                                    .previous_digest = encoder_.get_context().compute_digest()});
  // The next file can wait for space, which no sync may do.
  previous_file_sync_ = std::async(std::launch::async, [this, previous = std::move(previous_file)]() mutable {
    sync_file(*std::exchange(previous, nullptr));
  });
  next_file_ = std::async(std::launch::async,
                          [this, previous_sync = previous_file_sync_, number = position_.file_number + 1] {
                            previous_sync.get();
                            return create_file(number);
                          });
}

void TraceWriter::remove_unused_space(const TraceFileHeader& header) const {
  if (header.previous_end == TraceFileEnd::damaged || header.previous_end == TraceFileEnd::dropped) return;
  if (header.previous_end != TraceFileEnd::none) truncate_file(options_.directory, header.previous_position);
  for (const uint64_t number : list_trace_files(options_.directory)) {
    if (number > header.previous_position.file_number && number < header.file_number) {
      get_posix_file_system().remove_file(get_trace_file_path(options_.directory, number));
    }
  }
}

void TraceWriter::append_records(ByteView records) {
  const bool is_written = appender_.append_records(*trace_file_, position_, records);
  backup_buffer_.add_records(position_, records);
  position_.offset += records.size();
  volatile_position_.store_position(position_);
  if (!is_written) volatile_position_.store_pending_position(position_);
}

void TraceWriter::sync_if_due(Timestamp now) {
  const bool has_interval_passed =
      now - last_sync_time_ >= static_cast<uint64_t>(options_.sync_interval.count());
  if (!has_interval_passed && !backup_buffer_.needs_sync()) return;
  if (background_sync_.valid()) {
    if (background_sync_.wait_for(Duration::zero()) != std::future_status::ready) {
      if (Duration(static_cast<int64_t>(now - last_sync_time_)) > max_fast_sync_duration)
        appender_.record_slow_disk();
      return;
    }
    background_sync_.get();
  }
  backup_buffer_.drop_synced_records(unpack_position(packed_synced_position_));
  if (!has_interval_passed && !backup_buffer_.needs_sync()) return;
  last_sync_time_ = now;
  background_sync_ = std::async(std::launch::async, prepare_sync());
}

std::function<void()> TraceWriter::prepare_sync() {
  // The anchor's synced position is the end of a seal.
  if (encoder_.get_context().unsealed_event_count > 0)
    append_records(encoder_.encode_seal(TraceFileEnd::none, key_));
  last_sync_position_ = position_;
  return [this, trace_file = trace_file_, previous_sync = previous_file_sync_, position = position_] {
    if (previous_sync.valid()) previous_sync.get();
    sync_file(*trace_file);
    save_synced_position(position);
  };
}

void TraceWriter::save_synced_position(TracePosition position) {
  const std::lock_guard lock(synced_position_mutex_);
  if (position <= unpack_position(packed_synced_position_)) return;
  appender_.save_synced_position(position);
  packed_synced_position_ = pack_position(position);
}

}  // namespace lemark
