#pragma once

#include <atomic>

#include "consensus/consensus.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "storage/log_store.h"

namespace lemark {

// Runs the log's disk operations on the log queue. Whatever queues up during one job forms the next
// job, with one sync.
class LogWriter : public Component {
 public:
  using StoreOperation = std::function<void(LogStore&)>;

  LogWriter(Runtime& runtime, DiskStatus& status, const Consensus& consensus, ProtocolLog& log);

  // Jobs may call the store's thread-safe methods. Other methods are for startup only.
  LogStore& get_store() { return store_; }

  // Set while the stored log is not replayed, because it needs a snapshot at this index or a later one. No
  // job runs meanwhile.
  std::optional<LogIndex> get_required_snapshot_index() const { return required_snapshot_index_; }
  void set_required_snapshot_index(std::optional<LogIndex> index) { required_snapshot_index_ = index; }

  void write_frame(const SharedFrame& frame);
  // A certificate promises nothing, so it waits for the next write or an idle moment.
  void write_certificate(std::shared_ptr<const CommitCertificate> certificate);
  // Queues an operation that removes or replaces frames. No earlier sync counts after this.
  void rewrite_log(StoreOperation operation);

  bool has_capacity() const;
  // How long the running job has taken so far.
  Duration get_stall_duration() const;
  // A leader refuses writes well before a follower stops storing them.
  bool has_space_for_writes() const { return get_full_directory_name().empty(); }
  bool has_space_for_frames() const {
    return available_bytes_ >= runtime_.options.min_available_disk_bytes / 2 && !space_.is_full;
  }
  bool is_waiting_for_space() const { return space_.is_waiting; }
  // Returns "data", "trace" or "signer" while that directory's disk makes the replica refuse writes.
  std::string_view get_full_directory_name() const;
  // The free space of the data directory below which writes are refused.
  uint64_t get_required_bytes() const;

  // Whether writing `frame` would succeed, in the reserve or in the preallocated rest of the log segment.
  bool can_store_frame(const Frame& frame) const;

  void handle_tick() override;
  void make_progress() override;

 private:
  uint64_t read_available_bytes() const;
  void publish_space();
  void start_job();

  DiskStatus& status_;
  const Consensus& consensus_;
  ProtocolLog& log_;

  LogStore store_;
  std::optional<LogIndex> required_snapshot_index_;
  std::vector<StoreOperation> operations_;
  std::shared_ptr<const CommitCertificate> certificate_;
  bool needs_sync_ = false;
  // Raised by rewrite_log, so that a late sync cannot mark replacement entries durable.
  uint64_t log_epoch_ = 0;
  size_t queued_bytes_ = 0;
  size_t running_bytes_ = 0;
  bool is_running_ = false;
  // The job itself clears it. Under overload its completion can wait for long, which is no fault of the disk.
  std::atomic<bool> is_waiting_for_disk_ = false;
  Duration job_start_time_{};
  uint64_t available_bytes_;
  uint64_t preallocated_bytes_ = 0;
  SpaceStatus space_;
};

}  // namespace lemark
