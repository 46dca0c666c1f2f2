#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "trace/trace_anchor.h"

namespace lemark {

// Puts records into their segment, and then into the anchor.
//
// A store to a mapping is the fastest way, but the first one after a sync is a page fault, which waits for
// the disk. So while the disk is slow, another thread writes the records, and the caller waits only briefly
// for it. That thread uses system calls, because a waiting fault can block every change of the address space.
class TraceAppender {
 public:
  // The arguments must outlive it.
  TraceAppender(TraceAnchorWriter& anchor, FileSystem& file_system)
      : anchor_(anchor), file_system_(file_system) {}

  // One thread calls it. Throws the Error of an earlier write. Returns false if the write is still waiting
  // for the disk, so that a kill can lose `records`.
  bool append_records(const MappedFile& segment, TracePosition position, ByteView records);

  // The rest is thread-safe. This waits until the records of all earlier calls are written, or throws.
  void wait_for_writes();
  // Durable on return.
  void save_synced_position(TracePosition position);
  // The disk counts as slow from a call of the first, until several calls of the second.
  void record_slow_disk() { slow_sync_count_ = 8; }
  void record_fast_sync();

 private:
  struct PendingWrite {
    std::filesystem::path path;
    TracePosition position;
    Bytes records;
  };

  void store_records(const MappedFile& segment, TracePosition position, ByteView records);
  bool queue_records(const MappedFile& segment, TracePosition position, ByteView records);
  void run_writes(const std::stop_token& stop_token);
  void write_records(const PendingWrite& write);

  TraceAnchorWriter& anchor_;
  FileSystem& file_system_;
  std::atomic<int> slow_sync_count_ = 0;  // The fast syncs until the disk counts as fast.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<PendingWrite> pending_writes_;
  // Totals since the start. Both change under mutex_.
  std::atomic<uint64_t> queued_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::optional<Error> error_;

  // Only thread_ uses these.
  uint64_t open_file_number_ = 0;
  std::shared_ptr<File> segment_file_;
  std::shared_ptr<File> anchor_file_;
  std::jthread thread_;  // Started at its first use.
};

}  // namespace lemark
