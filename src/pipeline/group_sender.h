#pragma once

#include <deque>

#include "pipeline/block_router.h"
#include "pipeline/proposer.h"
#include "pipeline/rate_estimator.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

struct QueuedBatch {
  SharedBatch batch;
  ReplicaId sender = 0;                  // The replica that it came from.
  std::optional<LogIndex> lookup_index;  // If set, the batch is dropped once Ledger::is_lookup_stale.
  SubmissionId submission_id = no_submission_id;
};

// An origin's stream to the leader, which may be this replica. It collects batches into groups, compresses
// those on the pool, and sends them in order. A busy origin also sends each group to the other voters, so
// that the leader need not.
class GroupSender : public Component {
 public:
  GroupSender(Runtime& runtime, Messenger& messenger, BlockRouter& block_router, Proposer& proposer)
      : Component(runtime), messenger_(messenger), block_router_(block_router), proposer_(proposer) {}

  // Forgets the groups that are not sent yet.
  void start_stream(ReplicaId leader, Term term);
  uint64_t get_stream_id() const { return stream_id_; }
  // Returns the sequence number of the batch's group. See BatchGroup::deadline_milliseconds.
  uint64_t send_batch(const QueuedBatch& queued, uint64_t deadline_milliseconds = UINT64_MAX);
  // Sends an empty group if the stream has been idle, so that the leader notices a loss at its end.
  void probe_stream();

  void make_progress() override;

 private:
  struct OutgoingGroup {
    BatchGroup message;
    bool is_compressed = false;
    SharedBlock block;  // Null unless the group is shared.
  };

  bool is_sharing() const;
  void close_group();
  void send_group(OutgoingGroup& group);

  Messenger& messenger_;
  BlockRouter& block_router_;
  Proposer& proposer_;

  ReplicaId leader_ = no_replica;
  uint64_t stream_id_ = 0;
  uint64_t next_sequence_ = 0;

  // The open group.
  std::vector<SharedBatch> batches_;
  std::vector<std::optional<LogIndex>> lookup_indexes_;
  std::vector<SubmissionId> submission_ids_;
  size_t byte_count_ = 0;
  uint64_t deadline_milliseconds_ = UINT64_MAX;

  uint64_t total_bytes_ = 0;
  RateEstimator rate_{std::chrono::milliseconds(100)};
  Duration last_close_time_{};
  IntervalTimer timer_{runtime_};
  std::deque<std::shared_ptr<OutgoingGroup>> closed_groups_;
};

}  // namespace lemark
