#pragma once

#include <future>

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
  // Ends the trace durably with a signed seal. No event may follow.
  void close_trace();

 private:
  using TraceFile = std::shared_ptr<MappedFile>;

  TraceFile create_file(uint64_t file_number) const;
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
  TraceFileEncoder encoder_;
  TraceFile trace_file_;
  TracePosition position_;
  TraceBackupBuffer backup_buffer_;
  TracePosition last_sync_position_;  // Of the latest call of prepare_sync.
  Timestamp last_sync_time_ = 0;
  std::mutex synced_position_mutex_;
  std::atomic<uint64_t> packed_synced_position_ = 0;  // As the anchor has saved it.
  std::shared_future<TraceFile> next_file_;           // Ready once the previous file is durable.
  std::future<void> background_sync_;
};

}  // namespace lemark
