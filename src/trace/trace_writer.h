#pragma once

#include <future>

#include "trace/trace_file_encoder.h"
#include "trace/trace_recovery.h"

namespace lemark {

struct TraceWriterOptions {
  std::filesystem::path directory;
  std::filesystem::path anchor_path;
  ReplicaId replica = 0;
  size_t segment_bytes = size_t{4} << 20;
  // While events arrive, the trace is sealed and synced in the background this often. That bounds the
  // tail that a power loss takes, or that a host can drop by feigning one.
  Duration sync_interval = std::chrono::seconds(1);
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
  void start_background_sync();

  TraceWriterOptions options_;
  SigningKey key_;
  VolatilePosition volatile_position_;
  TraceAnchorWriter anchor_;
  TraceFileEncoder encoder_;
  TraceFile trace_file_;
  TracePosition position_;
  TracePosition synced_position_;
  Timestamp last_seal_time_ = 0;
  std::shared_future<TraceFile> next_file_;  // Ready once the previous file is durable.
  std::future<void> background_sync_;
};

}  // namespace lemark
