#pragma once

// A component can call only those that were constructed before it. Yet an election, for example, must know
// whether the disk is full. So a later component writes such facts to a status struct. Only the writer that
// is named here gets a mutable reference, and all components read Runtime::status.

#include <array>
#include <optional>

#include "runtime/environment.h"

namespace lemark {

// Of all frames since the start.
struct ExecutionTotals {
  uint64_t entry_count = 0;
  Duration duration{};  // By Environment::get_processing_time.
};

// Written by FrameLog, with each change of the log.
struct LogStatus {
  FormatVersion format_version = initial_format_version;  // Of the last frame.
  // The encoded size of all frames that the log has gained since the start, without their shared blocks.
  uint64_t appended_bytes = 0;
  ExecutionTotals execution;

  // True if the log, which ends at `last_id`, has a version that this release reads, but does not write.
  bool is_outdated(EntryId last_id) const {
    return last_id.index > 0 && format_version < min_peer_protocol_version;
  }
};

// Written by LogWriter.
struct DiskStatus {
  bool has_space_for_writes = true;
  bool has_space_for_frames = true;
  Duration log_stall_duration{};  // The age of the running disk job at the last tick, or zero.
};

// Written by FrameReceiver.
struct ReceiverStatus {
  bool is_backlogged = false;    // Received frames have waited to be appended for a while, without a break.
  bool is_behind = false;        // The log lacks a certified entry.
  uint64_t abandoned_bytes = 0;  // Of the frames that have arrived for earlier subscriptions.
  Duration append_time{};        // Of the last frame.
};

// Written by ForkMonitor.
struct ForkStatus {
  bool has_proof = false;
};

// Written by CheckpointSurvey.
struct SurveyStatus {
  // Per peer, the Environment::get_connection_generation that is verified.
  std::array<std::optional<uint64_t>, max_replica_count> verified_generations;
  bool can_support_own_log = true;
};

// Written by LinkMonitor.
struct LinkStatus {
  // Per peer, the time of the first probe since its last reply.
  std::array<std::optional<Duration>, max_replica_count> silence_start_times;
};

// Written by BacklogMonitor, in each tick.
struct ReplicationStatus {
  // Nothing commits, because every majority has a voter whose frames are still arriving.
  bool is_commit_waiting_for_links = false;
  // This replica's groups reach the leader slowly, or frames reach this replica slowly.
  bool has_slow_origin_link = false;
  bool had_slow_output = false;  // The leader has recently reported this replica as a slow sender.
  // This replica sees a cause of delay that another leader would not remove, or a slow link of the leader.
  // Entries that merely commit are none, since a leader can append them at will.
  bool is_busy = false;
};

// Written by StorageMonitor, in each tick.
struct StorageStatus {
  // The recent sync duration of the slowest voter in the fastest quorum. It includes syncs in progress.
  Duration quorum_sync_duration{};
  bool is_vote_pending = false;       // A voter with slow syncs is saving its vote.
  ReplicaSet needed_full_voters = 0;  // The voters with full disks, if every responding quorum includes one.

  // The extension of a timeout that waits for a commit or an election. Each needs two syncs in sequence, and
  // either can queue behind an earlier one.
  Duration get_sync_allowance() const { return quorum_sync_duration * 5; }
};

// Written by Snapshotter.
struct SnapshotBuildStatus {
  bool has_capacity = true;   // False while so many snapshots wait for the disk that no frame should execute.
  bool is_repairing = false;  // A run of the duplicate window is damaged, so the frames that need it wait.
  Duration repair_duration{};
  uint64_t expected_bytes = 0;  // An estimate of what the next builds write before they free anything.
};

// Written by SnapshotFetcher.
struct SnapshotFetchStatus {
  bool is_replacing_log = false;
  bool is_awaiting_announcements =
      true;  // After the start, the peers may not have announced their snapshots.
};

// Written by ReplayCheck.
struct ReplayStatus {
  bool is_checked =
      true;  // False until the uncommitted frames of the stored log are known to repeat no transfer.
};

// Written by WorkMonitor, in each tick.
struct WorkStatus {
  Duration pool_wait_duration{};  // Of the oldest job of the leader's write path, or zero.
  bool has_write_backlog =
      false;  // This replica's clients keep offering more than the ledger commits for them.
  // A read of the local disk that has not returned delays the queries of history, or the next frame.
  bool has_hung_query = false;
  bool has_hung_frame = false;
  // A learner's history may lack entries, or a voter's lacks entries that no source has supplied.
  bool is_backfilling = true;
};

struct LocalStatus {
  LogStatus log;
  DiskStatus disk;
  ReceiverStatus receiver;
  ForkStatus fork;
  SurveyStatus survey;
  LinkStatus links;
  ReplicationStatus replication;
  StorageStatus storage;
  SnapshotBuildStatus snapshots;
  SnapshotFetchStatus fetch;
  ReplayStatus replay;
  WorkStatus work;
};

}  // namespace lemark
