#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "io/file_system.h"
#include "wire/frame.h"

namespace lemark {

struct LogStoreOptions {
  uint64_t segment_bytes = uint64_t{64} << 20;
};

// The log holds frames in index order. A certificate follows the frame of its checkpoint.
using LogRecord = std::variant<SharedFrame, CommitCertificate>;

// Append-only files. One thread at a time calls the mutating methods. Any thread may call
// read_frames concurrently with them. After Error(io_failure) from a mutating method, every later
// one fails too. Checksums detect damage only: callers verify content against signed roots.
class LogStore {
 public:
  // Creates `directory` if it is missing.
  LogStore(FileSystem& file_system, const std::filesystem::path& directory, LogStoreOptions options);
  ~LogStore();

  // Returns the first index of the last files that continue each other, or 1 if there is no file. It reads
  // only record headers and changes nothing. Call it before replay_records.
  LogIndex find_contiguous_start() const;

  // Call once, before any other mutating method except restart_at. Passes the records from the frame at
  // `first_index` on to `accept_record`, in order, and ends the log before the first record that is torn or
  // damaged, or for which `accept_record` returns false. Everything accepted is durable on return, and the
  // rest is moved to the subdirectory "damaged". If the log ends before `first_index` or starts after it, the
  // next appended frame starts at `first_index`. Certificates are passed in increasing order.
  // `preview_frames`, if set, gets each group of frames before `accept_record` gets the first of them.
  using FramePreview = std::function<void(std::span<const SharedFrame>)>;
  void replay_records(LogIndex first_index, const std::function<bool(const LogRecord&)>& accept_record,
                      const FramePreview& preview_frames = {});

  void append_record(const LogRecord& record);
  // Durably removes the frames after `last_index`, which ends a frame. Keeps the highest certificate,
  // unless the process crashes during the call.
  void truncate_after(LogIndex last_index);
  void sync_records();
  // The last entry that is durable. Only the thread of the mutating methods may call it.
  LogIndex get_synced_index() const;
  // The space of the last file that no record uses yet. The same thread calls it.
  uint64_t get_preallocated_bytes() const;

  // Durably continues the log at `next_index`, which follows an installed snapshot. Keeps the older
  // frames that a stored certificate covers, and removes all others. Idempotent until the next append.
  void restart_at(LogIndex next_index);
  // Removes the closed files whose entries all precede `index`. Any thread may call it.
  void remove_files_below(LogIndex index);
  // Returns the first index of the first file that starts after `index`, or UINT64_MAX. Any thread may call
  // it.
  LogIndex find_next_file_index(LogIndex index) const;

  // Returns consecutive frames from the one that holds `index`: at least one, and more while their
  // size is under `max_bytes`. Sees every frame through the last sync_records.
  // Throws Error(not_found) or Error(corrupt_data).
  std::vector<SharedFrame> read_frames(LogIndex index, size_t max_bytes) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Passes every valid record in `directory` to `visit_record`, in order, and changes no file. Frames are
// not consecutive across a restart_at. Returns a description of each torn or damaged range.
std::vector<std::string> scan_log_directory(FileSystem& file_system, const std::filesystem::path& directory,
                                            const std::function<void(const LogRecord&)>& visit_record);

}  // namespace lemark
