#pragma once

#include "common/types.h"
#include "receipt/format_version.h"

namespace lemark {

// What the lower layers of a replica may ask about the higher ones. No method has an effect.
class LocalConditions {
 public:
  virtual ~LocalConditions() = default;

  // The latest format version that every replica reads.
  virtual FormatVersion get_format_version() const = 0;
  // The version of the latest frames in the log. It does not depend on this replica's view of its peers.
  virtual FormatVersion get_log_format_version() const = 0;
  // True if the log ends with a frame of a version that this release reads, but does not write.
  virtual bool has_outdated_log() const = 0;
  // The encoded size of all frames that the log has gained since the start, without their shared blocks.
  virtual uint64_t get_appended_bytes() const = 0;
  virtual bool has_space_for_writes() const = 0;
  // How long the log's running disk job has taken so far.
  virtual Duration get_log_stall_duration() const = 0;
  // True if received frames have waited to be appended for a while, without a break.
  virtual bool is_backlogged() const = 0;
  // See ForkMonitor.
  virtual bool has_fork_proof() const = 0;
  // See CheckpointSurvey.
  virtual bool is_connection_verified(ReplicaId peer) const = 0;
  virtual bool can_support_own_log() const = 0;
  // See BacklogMonitor.
  virtual bool is_commit_waiting_for_links() const = 0;
  virtual bool has_slow_origin_link() const = 0;
  // True if the leader has recently reported this replica as a slow sender.
  virtual bool had_slow_output() const = 0;
  virtual bool is_replication_busy() const = 0;
  // How long the oldest job of the leader's write path has been on the pool, or zero.
  virtual Duration get_pool_wait_duration() const = 0;
  // True while this replica's clients keep offering more than the ledger commits for them.
  virtual bool has_write_backlog() const = 0;
  // True if a read of the local disk that has not returned delays the queries of history, or the next frame.
  virtual bool has_hung_query() const = 0;
  virtual bool has_hung_frame() const = 0;
  // True if a learner's history may lack entries, or if a voter's lacks entries that no source has supplied.
  virtual bool is_backfilling() const = 0;
  // True while a run of the duplicate window is damaged, so that the frames which need it wait.
  virtual bool is_repairing() const = 0;
  virtual Duration get_repair_duration() const = 0;
  // False until the uncommitted frames of the stored log are known to repeat no transfer.
  virtual bool is_replay_checked() const = 0;
  // False while so many snapshots wait for the disk that no more frames should be executed.
  virtual bool has_snapshot_capacity() const = 0;
  // True while frames would probably be wasted, because a snapshot is about to replace the log.
  virtual bool should_pause_replication() const = 0;
};

}  // namespace lemark
