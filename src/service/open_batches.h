#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "consensus/consensus.h"
#include "liveness/link_monitor.h"
#include "pipeline/batch_key.h"
#include "pipeline/frame_log.h"
#include "pipeline/group_sender.h"
#include "runtime/runtime.h"
#include "service/batch_answers.h"
#include "service/congestion_window.h"
#include "service/replayed_batches.h"
#include "service/submission.h"

namespace lemark {

// What a batch counts in windows and queues: its size, and an allowance for its signature check and its
// memory.
constexpr size_t batch_allowance_bytes = 512;
inline size_t get_charged_bytes(const SignedBatch& batch) {
  return batch.encoded.size() + batch_allowance_bytes;
}

// Sums of get_charged_bytes, for one member or for all.
struct OpenBytes {
  size_t waiting_bytes = 0;    // Not in the log.
  size_t sent_bytes = 0;       // The part of those that the leader has.
  size_t in_flight_bytes = 0;  // Sent by this origin, and not committed.
};

// A member's batches wait while its repayment_time is further ahead.
constexpr Duration max_waste_debt = std::chrono::seconds(1);

struct MemberUsage : OpenBytes {
  size_t batch_count = 0;
  Duration repayment_time{};  // When its allowance has covered the bytes that were sent in vain.
};

// A batch from its admission until its final answer.
struct OpenBatch {
  struct Execution {
    std::vector<TransferResult> results;
    LogIndex first_index = 0;             // Of the batch's first new entry.
    LogIndex frame_last_index = 0;        // The batch is answered once this has committed.
    std::optional<Duration> sample_time;  // Of the execution. One batch per frame is a sample of the stages.
    bool was_sent = false;                // If not, another origin has caused the execution.
    bool is_replay = false;               // Another submission has caused the execution.
    bool has_other_signature = false;     // The log has a copy of `queued`, with another signature.
  };

  QueuedBatch queued;
  Duration arrival_time{};
  MemberUsage& usage;
  Digest key{};                         // Its compute_batch_key.
  std::vector<Submission> submissions;  // The first, and its retries. None if only a peer has passed it on.
  std::optional<Execution> execution;
  std::optional<uint8_t> queue_number;  // Its stream's, while it is in the OriginQueue.
  bool is_finished = false;
  size_t predecessor_bytes = 0;  // Of the ReplayedBatches that were last sent ahead of it.

  // Set while the current leader has the batch: 1 + the sequence number of its group, or 0 for an earlier
  // stream.
  std::optional<uint64_t> group_number;
  Duration send_time{};
  Duration initial_service_time{};  // OmissionClock's, when the batch left the queue.

  // Whom the batch was last sent to, and in which state of the log.
  struct Delivery {
    ReplicaId leader = no_replica;
    Term term = 0;
    uint64_t configuration_number = 0;
    Duration initial_age_time{};  // LeaderStream's, when any replica first sent the batch to that leader.
  };
  std::optional<Delivery> delivery;  // A peer's batch has one from its arrival on.

  size_t get_total_bytes() const { return get_charged_bytes(*queued.batch) + predecessor_bytes; }
  bool is_waiting() const { return !execution && !is_finished; }
  // True if no client of this replica waits for the batch.
  bool is_abandoned() const { return std::ranges::all_of(submissions, &Submission::is_abandoned); }
};

// The batches that this replica has to answer. It finds them in its own log, in any role, and answers from
// there, so it trusts no answer of the leader, and a change of leader does not concern the client.
class OpenBatches : public Component, public FrameObserver {
 public:
  using SharedOpenBatch = std::shared_ptr<OpenBatch>;

  OpenBatches(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
              const LeaderMonitor& leader_monitor, const LinkMonitor& link_monitor, FrameLog& frame_log,
              BatchAnswers& batch_answers);

  // Returns nullptr unless a batch with the same compute_batch_key is open.
  SharedOpenBatch find_batch(const SignedBatch& batch) const { return find_batch(compute_batch_key(batch)); }
  SubmissionId create_submission_id();
  SharedOpenBatch add_batch(const QueuedBatch& queued);
  void refuse_batch(OpenBatch& open, const SubmitUpdate& refusal);
  // Answers the selected submissions with `refusal`, and finishes each batch that has lost its last one.
  void refuse_submissions(const std::function<bool(const Submission&)>& is_selected,
                          const SubmitUpdate& refusal);
  void set_group_number(OpenBatch& open, std::optional<uint64_t> group_number);
  // Before `open` is sent. If only retries with other signatures still wait for it, it takes the batch of
  // one, since the abandoned signature has another stream position.
  void replace_abandoned_signature(OpenBatch& open);
  // For a batch that is answered without being ordered. See ReplayedBatches.
  void record_replay(const SharedBatch& batch, std::optional<LogIndex> lookup_index,
                     bool is_committed = false);
  // Returns the replays to send ahead of `open`, and adds them to its bytes.
  std::vector<SharedBatch> charge_predecessors(OpenBatch& open);
  // True if `batch` follows a position that has not executed here, and that this origin has not sent.
  bool lacks_predecessor(const SignedBatch& batch);
  // For an unsent batch whose transfers are all in the log. `results` is from Ledger::find_originals.
  void adopt_originals(const SharedOpenBatch& open, std::vector<TransferResult> results);
  // Counts bytes that the leader has received and not appended toward the member's allowance.
  void charge_wasted_bytes(const OpenBatch& open, size_t byte_count);

  size_t get_waiting_bytes(std::string_view member) const;
  const OpenBytes& get_totals() const { return totals_; }
  // Of those that have an open batch.
  size_t get_member_count() const { return member_count_; }
  // The bytes in flight, apart from those that may only be waiting for the quorum's disks.
  size_t count_window_bytes() const;
  uint64_t get_committed_bytes() const { return committed_bytes_; }
  const CongestionWindow& get_congestion_window() const { return congestion_window_; }
  // Whether the log has lately had batches that this replica does not answer.
  bool has_other_origins() const { return runtime_.get_time() < other_origin_deadline_; }
  size_t get_batch_count(ReplicaId sender) const { return batch_counts_.at(sender); }

  void handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                    const FrameSummary& summary) override;
  void handle_rollback(LogIndex last_index) override;
  void handle_tick() override;
  void make_progress() override;

 private:
  SharedOpenBatch find_batch(const Digest& key) const;
  // Adds the batch to the byte counts if `sign` is 1, and removes it if `sign` is -1.
  void count_batch(const OpenBatch& open, int sign);
  void count_position(const OpenBatch& open, int sign);
  // Whether a batch of the log with the key and signature of `open` stems from this origin's submission.
  bool is_own_submission(const OpenBatch& open, SubmissionId submission_id) const;
  void set_execution(const SharedOpenBatch& open, OpenBatch::Execution execution);
  void finish_batch(OpenBatch& open);
  void report_pending_batches();
  // An upper bound of the time from here through the leader and the quorum, and back, without queues.
  Duration estimate_network_latency() const;
  void record_stages(const OpenBatch& open);

  const Ledger& ledger_;
  const Consensus& consensus_;
  const LeaderMonitor& leader_monitor_;
  const LinkMonitor& link_monitor_;
  FrameLog& frame_log_;
  BatchAnswers& batch_answers_;

  std::unordered_map<Digest, SharedOpenBatch, BatchKeyHash> batches_;
  SubmissionId last_submission_id_;
  ReplayedBatches replayed_batches_;
  std::deque<SharedOpenBatch> executed_batches_;  // In log order.
  size_t reported_batch_count_ = 0;               // The first of those, whose `pending` answers are sent.
  std::unordered_map<std::string, MemberUsage> usages_;  // The empty name has the batches from peers.
  OpenBytes totals_;
  size_t member_count_ = 0;
  // The stream ID and the sequence of each batch in totals_.sent_bytes that has a position. Only clients that
  // have had a refusal need it, so it exists until a tick interval has passed without a read.
  std::optional<std::multiset<std::pair<uint64_t, uint64_t>>> sent_positions_;
  bool has_read_positions_ = false;
  uint64_t committed_bytes_ = 0;  // That this origin has sent.
  uint64_t ledger_bytes_ = 0;
  size_t indebted_member_count_ = 0;
  CongestionWindow congestion_window_;
  uint64_t executed_bytes_ = 0;  // That this origin has sent.
  // The time and executed_bytes_ of each tick within StorageStatus::get_sync_allowance.
  std::deque<std::pair<Duration, uint64_t>> execution_samples_;
  std::string last_member_;  // Of the log.
  Duration other_member_deadline_{};
  Duration other_origin_deadline_{};
  std::array<size_t, max_replica_count> batch_counts_{};
};

}  // namespace lemark
