#pragma once

#include <deque>
#include <unordered_map>

#include "consensus/consensus.h"
#include "pipeline/frame_log.h"
#include "pipeline/group_sender.h"
#include "runtime/runtime.h"
#include "service/batch_answers.h"
#include "service/submission.h"

namespace lemark {

// What a batch counts in windows and queues: its size, and an allowance for its signature check and its
// memory.
inline size_t get_charged_bytes(const SignedBatch& batch) { return batch.encoded.size() + 512; }

// A batch from its admission until its final answer.
struct OpenBatch {
  struct Execution {
    std::vector<TransferResult> results;
    LogIndex first_index = 0;             // Of the batch's first new entry.
    LogIndex frame_last_index = 0;        // The batch is answered once this has committed.
    std::optional<Duration> sample_time;  // Of the execution. One batch per frame is a sample of the stages.
  };

  QueuedBatch queued;
  Duration arrival_time{};
  std::vector<Submission> submissions;  // The first, and its retries. None if only a peer has passed it on.
  std::optional<Execution> execution;
  bool is_finished = false;

  // Set while the current leader has the batch: 1 + the sequence number of its group, or 0 for an earlier
  // stream.
  std::optional<uint64_t> group_number;
  Duration send_time{};
  Timestamp send_wall_time = 0;

  bool is_waiting() const { return !execution && !is_finished; }
};

// The batches that this replica has to answer. It finds them in its own log, in any role, and answers from
// there, so it trusts no answer of the leader, and a change of leader does not concern the client.
class OpenBatches : public Component, public FrameObserver {
 public:
  using SharedOpenBatch = std::shared_ptr<OpenBatch>;

  OpenBatches(Runtime& runtime, const Consensus& consensus, FrameLog& frame_log, BatchAnswers& batch_answers);

  // Returns nullptr unless a batch with the same transfers and signature is open.
  SharedOpenBatch find_batch(const SignedBatch& batch) const;
  SharedOpenBatch add_batch(const QueuedBatch& queued);
  void refuse_batch(OpenBatch& open, const SubmitUpdate& refusal);
  // Answers the selected submissions with `refusal`, and finishes each batch that has lost its last one.
  void refuse_submissions(const std::function<bool(const Submission&)>& is_selected,
                          const SubmitUpdate& refusal);
  void set_group_number(OpenBatch& open, std::optional<uint64_t> group_number);

  // Both count the get_charged_bytes of the batches that are not in the log.
  size_t get_waiting_bytes(std::string_view member) const;
  size_t get_sent_bytes() const { return sent_bytes_; }
  // Of the batches that are in the log, and wait for their commit.
  size_t get_uncommitted_bytes() const { return uncommitted_bytes_; }
  // The least time from sending a batch until it was in the log or, on the leader, until it committed.
  Duration get_min_round_trip() const { return min_round_trip_.value_or(Duration()); }
  void reset_min_round_trip() { min_round_trip_.reset(); }
  // Whether the log has lately had batches that this replica does not answer.
  bool has_other_origins() const { return runtime_.get_time() < other_origin_deadline_; }
  // Of all batches that have reached the log since the start.
  uint64_t get_executed_bytes() const { return executed_bytes_; }
  size_t get_batch_count(ReplicaId sender) const { return batch_counts_.at(sender); }

  void handle_frame(const Frame& frame, std::span<const SharedBatch> batches) override;
  void handle_rollback(LogIndex last_index) override;
  void make_progress() override;

 private:
  struct DigestHash {
    uint64_t odd_multiplier = 1;  // Secret, so that no member can fill one bucket.
    size_t operator()(const Digest& digest) const;
  };

  // Adds the batch to the byte counts if `sign` is 1, and removes it if `sign` is -1.
  void count_batch(const OpenBatch& open, int sign);
  void finish_batch(OpenBatch& open);
  void report_pending_batches();
  void record_stages(const OpenBatch& open);

  const Consensus& consensus_;
  FrameLog& frame_log_;
  BatchAnswers& batch_answers_;

  std::unordered_map<Digest, SharedOpenBatch, DigestHash> batches_;  // By signature commitment.
  std::deque<SharedOpenBatch> executed_batches_;                     // In log order.
  size_t reported_batch_count_ = 0;  // The first of those, whose `pending` answers are sent.
  std::unordered_map<std::string, size_t> waiting_bytes_by_member_;
  size_t sent_bytes_ = 0;
  size_t uncommitted_bytes_ = 0;
  uint64_t executed_bytes_ = 0;
  std::optional<Duration> min_round_trip_;
  Duration other_origin_deadline_{};
  std::array<size_t, max_replica_count> batch_counts_{};
};

}  // namespace lemark
