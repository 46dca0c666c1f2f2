#pragma once

#include <future>

#include "io/waiting_file_system.h"
#include "trace/trace_appender.h"
#include "trace/trace_backup.h"
#include "trace/trace_file_encoder.h"
#include "trace/trace_recovery.h"

namespace lemark {

struct TraceWriterOptions {
  std::filesystem::path directory;
  std::filesystem::path anchor_path;
  ReplicaId replica = 0;
  size_t segment_bytes = size_t{4} << 20;
  // New events are sealed and synced in the background this often. That bounds the
  // tail that a power loss takes, or that a host can drop by feigning one.
  Duration sync_interval = std::chrono::seconds(1);
  // What the signer has kept of the previous process's backups. Empty if that process stored none.
  std::optional<std::vector<Bytes>> backups;
  // Set if `backups` is empty and the signer state is intact and has never permitted a co-signature.
  std::optional<SavedVote> vote_without_backup;
  // If set, a write that finds no space waits for it, and does not fail.
  DiskSpace* disk_space = nullptr;
  // If set, it replaces the file system of the writes that bypass the mappings. Only tests set it.
  FileSystem* file_system = nullptr;
};

// Appends events to memory-mapped files, so that a killed process loses none. One thread uses it.
// Methods throw Error(io_failure).
class TraceWriter : public TraceSink {
 public:
  // Continues the trace in options.directory, which is created if it is missing. `key` signs the seals.
  TraceWriter(TraceWriterOptions options, const SigningKey& key);
  // Calls close_trace if nobody has.
  ~TraceWriter() override;

  void record_event(const TraceEvent& event) override;
  // Starts a sync that is due, so that the last events before an idle period become durable too.
  void prepare_send() override;
  PendingBackup prepare_backup() override;
  // Also seals the events so far.
  std::function<void()> prepare_sync() override;
  // Makes every recorded event durable.
  void sync_events();
  // Waits until the files have every event so far, which they lack only while the disk is slow. Thread-safe.
  void wait_for_writes() { appender_.wait_for_writes(); }
  // Passes the next events to another thread, until several syncs have been fast. A slow sync has that effect
  // too.
  void record_slow_disk() { appender_.record_slow_disk(); }
  // Ends the trace durably with a signed seal. No event may follow.
  void close_trace();

 private:
  using TraceFile = std::shared_ptr<MappedFile>;

  FileSystem& select_file_system();
  TraceFile allocate_file(const std::filesystem::path& path) const;
  TraceFile create_file(uint64_t file_number) const;
  void sync_file(const MappedFile& trace_file);
  void start_file(TraceFile trace_file, TraceFileHeader header);
  void rotate_file();
  void remove_unused_space(const TraceFileHeader& header) const;
  void append_records(ByteView records);
  void sync_if_due(Timestamp now);
  void save_synced_position(TracePosition position);

  TraceWriterOptions options_;
  SigningKey key_;
  VolatilePosition volatile_position_;
  TraceAnchorWriter anchor_;
  std::optional<WaitingFileSystem> waiting_file_system_;
  TraceAppender appender_{anchor_, select_file_system()};
  TraceFileEncoder encoder_;
  TraceFile trace_file_;
  TracePosition position_;
  TraceBackupBuffer backup_buffer_;
  TracePosition last_sync_position_;  // Of the latest call of prepare_sync.
  Timestamp last_sync_time_ = 0;
  std::mutex synced_position_mutex_;
  std::atomic<uint64_t> packed_synced_position_ = 0;  // As the anchor has saved it.
  std::shared_future<void> previous_file_sync_;       // Invalid before the first rotation.
  std::shared_future<TraceFile> next_file_;           // Ready only once the previous file is durable.
  std::future<void> background_sync_;
};

}  // namespace lemark
