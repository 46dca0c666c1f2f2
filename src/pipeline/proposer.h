#pragma once

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "pipeline/copy_detector.h"
#include "pipeline/fair_queue.h"
#include "pipeline/frame_log.h"
#include "pipeline/interval_timer.h"
#include "pipeline/log_writer.h"
#include "protocol/leader_monitor.h"
#include "protocol/leadership.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Verified batches of one origin, which go into one frame.
struct QueuedGroup {
  ReplicaId sender = 0;
  std::vector<SharedBatch> batches;
  std::vector<std::optional<LogIndex>>
      lookup_indexes;                        // A batch with one is dropped once Ledger::is_lookup_stale.
  std::vector<SubmissionId> submission_ids;  // Empty, or one per batch.
  // The block of exactly these batches, if the origin has sent it to every voter.
  SharedBytes shared_block;
  Digest block_digest{};
  size_t byte_count = 0;  // Of the encoded batches, with the removed ones.
  size_t removed_bytes = 0;

  // Its origin answers the client, and notices by itself why the batch is dropped.
  void remove_batch(ptrdiff_t offset);
  // Returns true if there was one. With `identity_keys`, takes those of its transfers from their front.
  bool remove_stale_batches(const Ledger& ledger, std::span<const RecordKey>* identity_keys = nullptr);
};

// The leader's write pipeline: gives the origins equal shares, queues their groups, closes them into frames,
// compresses those on the pool, appends them in order, and paces checkpoints.
class Proposer : public Component {
 public:
  Proposer(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, LeaderMonitor& leader_monitor,
           ProtocolLog& log, Leadership& leadership, LogWriter& log_writer, FrameLog& frame_log)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        log_(log),
        leadership_(leadership),
        log_writer_(log_writer),
        frame_log_(frame_log) {}

  bool accepts_batches() const;
  void enqueue_group(QueuedGroup group);
  size_t get_queued_bytes(ReplicaId sender) const { return queued_bytes_.at(sender); }
  // The bytes of the transfers from `sender` that were skipped, or dropped as copies, since the last call.
  uint64_t take_skipped_bytes(ReplicaId sender) { return std::exchange(skipped_bytes_.at(sender), 0); }
  // Returns the index of the entry. Requires leadership.
  LogIndex append_nonce(ReplicaId requester, uint64_t nonce, const Cause& cause);
  // Appends `entry` at once, first in a frame that ends with a checkpoint. Requires leadership.
  // Throws Error(invalid_argument), and appends nothing, if the ledger refuses the entry.
  void append_control_entry(ControlEntry entry);
  // How long the next frame has been on the pool, or zero.
  Duration get_preparation_duration() const;

  void make_progress() override;

 private:
  struct PendingFrame {
    FramePreparation preparation;
    std::vector<QueuedGroup> groups;
    size_t transfer_count = 0;
    size_t byte_count = 0;
    std::optional<SharedBytes> compressed_batches;  // Set once prepared on the pool.
    Duration preparation_start_time{};
  };

  QueuedGroup pop_group();
  void drop_waiting_batches();
  bool is_checkpoint_due() const;
  bool should_append_idle_checkpoint() const;
  bool should_run_scheduler() const;
  bool should_close_frame() const;
  void remove_copies(QueuedGroup& group);
  void close_frame();
  void prepare_frame(const std::shared_ptr<PendingFrame>& frame);
  // Removes the batches whose lookup_index is stale. Returns true if there was one.
  bool drop_stale_batches(PendingFrame& frame);
  void count_skipped_bytes(const PendingFrame& frame, std::span<const TransferResult> results);
  void append_pending_frame(PendingFrame& frame);
  std::shared_ptr<const std::vector<TransferResult>> append_draft(
      FrameDraft draft, std::span<const MemberTime> member_times = {});

  const Ledger& ledger_;
  const Consensus& consensus_;
  LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  Leadership& leadership_;
  LogWriter& log_writer_;
  FrameLog& frame_log_;

  FairQueue<ReplicaId, QueuedGroup> queue_;
  CopyDetector copy_detector_{ledger_};
  size_t queued_batch_count_ = 0;
  std::array<size_t, max_replica_count> queued_bytes_{};
  std::deque<std::shared_ptr<PendingFrame>> pending_frames_;
  size_t pending_transfer_count_ = 0;
  size_t pending_bytes_ = 0;
  Duration next_checkpoint_time_{};
  IntervalTimer timer_{runtime_};
  std::array<uint64_t, max_replica_count> skipped_bytes_{};
};

}  // namespace lemark
