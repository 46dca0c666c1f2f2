#pragma once

#include "replica/batch_queue.h"
#include "replica/context.h"

namespace lemark {

// A follower's path for a client that the leader does not serve. It sends the client's batches to the
// leader, finds them in its own log, and answers from there, so it trusts no answer of the leader.
//
// A correct leader gives each forwarder a fair share, in order, even under overload. So if the oldest batch
// does not commit, the forwarder passes it to the other followers, who forward it too, and complains.
class BatchForwarder {
 public:
  explicit BatchForwarder(ReplicaContext& context) : context_(context) {}

  // The signature of the batch is verified. If a peer has passed it on, `forwarder` is that peer.
  void forward_batch(Submission submission);
  // Call these after the log has gained `frame`, and after it has lost entries.
  void observe_frame(const Frame& frame, std::span<const SharedBatch> batches);
  void forget_frames_after(LogIndex last_index);

  void handle_tick();
  void make_progress();

 private:
  struct Execution {
    std::vector<TransferResult> results;
    LogIndex first_index = 0;       // Of the batch's first new entry.
    LogIndex frame_last_index = 0;  // The batch is answered once this has committed.
  };
  struct SentBatch {
    Submission submission;
    Timestamp send_wall_time = 0;
    std::optional<Execution> execution;
    bool is_finished = false;
  };

  std::optional<Error> find_admission_error(const Submission& submission) const;
  void finish_batch(SentBatch& sent, const std::optional<SubmitUpdate>& refusal);
  void refuse_stale_batches();
  void redirect_batches();
  void answer_batches();
  void send_waiting_batches();
  void resend_batches();

  ReplicaContext& context_;
  BatchQueue queue_;
  std::deque<SentBatch> window_;  // A finished batch leaves it only after all older ones.
  size_t window_bytes_ = 0;
  ReplicaId leader_ = no_replica;  // The leader that the batches are for. It may be elected again.
  ReplicaSet passing_peers_ = 0;   // Each peer has at most one batch here.

  Duration wait_time_{};  // Of the oldest batch. It runs slower while the ledger is busy.
  Duration last_tick_time_{};
  Duration next_resend_time_{};
  LogIndex observed_commit_index_ = 0;
  Duration busy_deadline_{};
};

// A forwarder has at most this much in flight, plus one batch.
constexpr size_t forwarding_window_bytes = size_t{2} << 20;
constexpr size_t forwarding_window_batch_count = 64;

}  // namespace lemark
