#pragma once

#include "replica/batch_queue.h"
#include "replica/replicated_log.h"

namespace lemark {

// Returns Error(permission_denied) unless `batch` has the current key of an active member.
std::optional<Error> find_member_error(const Configuration& configuration, const SignedBatch& batch);
// The final update of a batch for which Ledger::is_lookup_stale holds.
SubmitUpdate create_stale_lookup_update();

// The leader's write pipeline: admits batches, closes them into frames, compresses those on the pool,
// appends them in order, and paces checkpoints.
class Proposer {
 public:
  explicit Proposer(ReplicaContext& context) : context_(context) {}

  bool accepts_batches() const;
  void submit_batch(Submission submission);
  void handle_message(const Cause& cause, const NonceRequest& message);
  // Appends `entry` at once, first in a frame that ends with a checkpoint. Requires leadership.
  // Throws Error(invalid_argument), and appends nothing, if the ledger refuses the entry.
  void append_control_entry(ControlEntry entry);
  // How long the next frame has been on the pool, or zero.
  Duration get_preparation_duration() const;

  void make_progress();

 private:
  struct PendingFrame {
    std::vector<SharedBatch> batches;
    std::vector<SubmitCallback> callbacks;
    std::vector<std::optional<LogIndex>> lookup_indexes;
    size_t transfer_count = 0;
    size_t byte_count = 0;
    // The forwarder looks for the batch in its log, so the frame needs an entry even if it has only retries.
    bool has_forwarded_batch = false;
    std::optional<SharedBytes> compressed_batches;  // Set once prepared on the pool.
    Duration preparation_start_time{};
    std::vector<BatchLookup> lookups;
  };

  std::optional<Error> find_admission_error(const Submission& submission) const;
  void refuse_waiting_batches();
  bool is_checkpoint_due() const;
  bool should_close_frame() const;
  void close_frame();
  void prepare_frame(const std::shared_ptr<PendingFrame>& frame);
  // Removes and refuses the batches whose lookup_index is stale. Returns true if there was one.
  bool refuse_stale_batches(PendingFrame& frame);
  void append_pending_frame(PendingFrame& frame);
  std::vector<TransferResult> append_draft(FrameDraft draft);
  void schedule_wakeup();

  ReplicaContext& context_;
  BatchQueue queue_;
  std::deque<std::shared_ptr<PendingFrame>> pending_frames_;
  size_t pending_transfer_count_ = 0;
  size_t pending_bytes_ = 0;
  Duration next_checkpoint_time_{};
  bool is_wakeup_scheduled_ = false;
  std::array<Duration, max_replica_count> next_nonce_times_{};
};

}  // namespace lemark
