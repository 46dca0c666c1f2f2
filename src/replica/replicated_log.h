#pragma once

#include <deque>

#include "replica/context.h"
#include "replica/format_activation.h"

namespace lemark {

using SharedElection = std::shared_ptr<const ElectionCertificate>;
using SharedCertificate = std::shared_ptr<const CommitCertificate>;

struct LogFrame {
  SharedFrame frame;
  std::shared_ptr<const LeafList> leaves;
  SharedElection election;     // Of the frame's term.
  uint64_t memory_offset = 0;  // The predecessor's, plus its estimate_memory_bytes.
};

size_t estimate_memory_bytes(const LogFrame& frame);

// A checkpoint with the proof that its term's leader proposed it. Genesis has no election.
struct ProposedCheckpoint {
  CheckpointProposal proposal;
  SharedElection election;
};

// The content of a frame that the leader is about to append.
struct FrameDraft {
  std::vector<ControlEntry> control_entries;
  std::vector<SharedBatch> batches;
  SharedBytes compressed_batches;
  std::vector<BatchLookup> lookups;
  Timestamp ledger_time = 0;
  bool ends_with_checkpoint = false;
};

// Changes the ledger, the consensus state and the stored log together, and keeps the recent frames in
// memory: all that are uncommitted or not durable, and older ones up to a byte limit.
class ReplicatedLog {
 public:
  explicit ReplicatedLog(ReplicaContext& context);

  // Takes the become_leader step and appends the term's first frame.
  void start_term(ElectionCertificate election, Timestamp ledger_time, const Cause& cause);
  // Executes and appends a leader's frame, unless it creates no entry. Returns a result per transfer.
  std::vector<TransferResult> append_frame(FrameDraft draft);
  // Verifies, executes and appends a frame that follows the last entry. The signatures of `batches` are
  // already verified. Throws an Error, and changes nothing, if the frame is invalid.
  void accept_frame(const SharedFrame& frame, std::span<const SharedBatch> batches,
                    std::span<const BatchLookup> lookups, const Cause& cause);

  // Requires Consensus::can_truncate_log.
  void truncate_log(EntryId checkpoint, const Cause& cause);
  void drop_unsigned_tail();
  // Forgets every frame. The ledger and the consensus state are already at `proposal`.
  void reset_to_snapshot(ProposedCheckpoint proposal);
  // Requires Consensus::can_advance_commit.
  void commit_checkpoint(SharedCertificate certificate, ReplicaSet signers, const Cause& cause);

  // While replaying, frames and certificates come from the store and are not written to it again.
  void set_replaying(bool is_replaying) { is_replaying_ = is_replaying; }

  // Returns nullptr if the frame that holds `index` is not in memory. Valid until the log changes.
  const LogFrame* find_frame(LogIndex index) const;
  // `index` is that of a checkpoint in Consensus::get_checkpoints.
  ProposedCheckpoint get_proposal(LogIndex index) const;
  ProposedCheckpoint get_last_proposal() const;
  // The certificate of the committed checkpoint, or nullptr if the replica has none.
  const SharedCertificate& get_certificate() const { return certificate_; }
  std::optional<CommitCertificate> copy_certificate() const;
  ReplicaSet get_commit_signers() const { return commit_signers_; }
  uint64_t count_uncommitted_entries() const;
  // The memory of the frames after `index`, which is at or above the commit index.
  uint64_t count_bytes_after(LogIndex index) const;
  // The latest version that every replica reads.
  FormatVersion get_format_version() const;

 private:
  SharedElection verify_leadership(const Frame& frame) const;
  std::vector<TransferResult> append_frame(FrameDraft draft, SharedElection election);
  void store_frame(LogFrame frame);
  void discard_frames_after(LogIndex last_index);
  void evict_frames();

  ReplicaContext& context_;
  std::deque<LogFrame> frames_;
  size_t frame_bytes_ = 0;
  ProposedCheckpoint committed_proposal_;
  SharedCertificate certificate_;
  ReplicaSet commit_signers_ = 0;
  LogIndex embedded_certificate_index_ = 0;
  FormatActivation format_activation_;
  bool is_replaying_ = false;
};

}  // namespace lemark
