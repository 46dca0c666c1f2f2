#pragma once

#include <deque>

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "liveness/bandwidth_monitor.h"
#include "liveness/commit_lag.h"
#include "liveness/flow_meter.h"
#include "liveness/link_monitor.h"
#include "liveness/omission_timer.h"
#include "pipeline/group_sender.h"
#include "pipeline/proposer.h"
#include "protocol/leader_monitor.h"
#include "protocol/leadership.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "service/batch_answers.h"
#include "service/open_batches.h"
#include "service/origin_queue.h"
#include "wire/messages.h"

namespace lemark {

// The limits on the single batches of one peer that wait here, apart from its last batch.
constexpr size_t forwarding_window_bytes = size_t{2} << 20;
constexpr size_t forwarding_window_batch_count = 64;

// Admits the batches of this replica's clients, and gets them ordered by whichever replica leads. Members get
// equal shares, and one stream's batches reach each leader in order.
//
// A correct leader gives each origin a fair share even under overload. So if the oldest batch is not ordered,
// the origin passes it to the other followers, who send it too, and complains.
//
// A batch is abandoned once no client of this replica waits for it. It then goes to no further leader, and
// expires at an age that all copies share, so a client knows from when it cannot execute.
class Intake : public Component {
 public:
  Intake(Runtime& runtime, const FrameLog& frame_log, const Ledger& ledger, const Consensus& consensus,
         Messenger& messenger, LeaderMonitor& leader_monitor, ProtocolLog& log, const CommitLag& commit_lag,
         Leadership& leadership, Proposer& proposer, GroupSender& group_sender, BatchAnswers& batch_answers,
         OpenBatches& open_batches, const LinkMonitor& link_monitor, BandwidthMonitor& bandwidth_monitor)
      : Component(runtime),
        frame_log_(frame_log),
        ledger_(ledger),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        log_(log),
        commit_lag_(commit_lag),
        leadership_(leadership),
        proposer_(proposer),
        group_sender_(group_sender),
        batch_answers_(batch_answers),
        open_batches_(open_batches),
        link_monitor_(link_monitor),
        bandwidth_monitor_(bandwidth_monitor) {}

  // Whether a request with `may_forward` would be served now, and not redirected.
  bool accepts_submissions(bool may_forward) const;
  // `lookup` may have the stored originals of a retry.
  void submit_batch(Submission submission, const BatchLookup& lookup = {});
  // For a verified batch that the peer `queued.sender` has passed on. It goes to no other replica than
  // `leader`.
  void forward_batch(const QueuedBatch& queued, ReplicaId leader, Duration age);
  // The replica that leads or is taking over, or no_replica.
  ReplicaId get_leader() const;

  void handle_message(const Cause& cause, const GroupRequest& message);
  void handle_tick() override;
  void make_progress() override;

 private:
  std::optional<Error> find_admission_error(const SignedBatch& batch) const;
  SubmitUpdate create_redirection() const;
  OpenBatch& enqueue_batch(const QueuedBatch& queued, uint8_t stream_number);
  void redirect_batches();
  // The replica that takes this origin's batches now, or no_replica.
  ReplicaId select_leader() const;
  // Sends again every batch that the log lacks, from the group `first_group_number` on.
  void restart_stream(uint64_t first_group_number);
  bool has_stream_capacity() const;
  // Returns nullptr if no member's next batch may leave now.
  OpenBatches::SharedOpenBatch dequeue_batch();
  // True if a snapshot has made `lookup_index` stale, whatever the references of its batch.
  bool precedes_snapshot(std::optional<LogIndex> lookup_index) const;
  void send_batch(const OpenBatches::SharedOpenBatch& shared_open);
  void send_waiting_batches();
  void refuse_unorderable_batches();
  OpenBatch::Delivery create_delivery(ReplicaId leader, Duration age) const;
  Duration get_age(const OpenBatch& open) const;
  bool has_expired(const OpenBatch& open) const;
  // Returns BatchGroup::deadline_milliseconds: the latest time at which `open` expires if it is abandoned.
  uint64_t compute_deadline(const OpenBatch& open) const;
  void drop_abandoned_batch(OpenBatch& open);
  // Refuses the batches that must not be sent again.
  void refuse_unrepeatable_batches();
  void send_single_batch(ReplicaId peer, const OpenBatch& open);
  bool is_waiting_for_links() const;
  // Whether a correct leader could need long for the oldest batch.
  bool is_delay_explained() const;
  // Passes the oldest batch to one follower, if this replica's link to that follower is fast.
  void bypass_slow_link();
  void resend_batches();
  void remove_finished_batches();

  const FrameLog& frame_log_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  const CommitLag& commit_lag_;
  Leadership& leadership_;
  Proposer& proposer_;
  GroupSender& group_sender_;
  BatchAnswers& batch_answers_;
  OpenBatches& open_batches_;
  const LinkMonitor& link_monitor_;
  BandwidthMonitor& bandwidth_monitor_;

  OriginQueue queue_;
  // The batches that have left the queue, in order. A finished one leaves only after all older ones.
  std::deque<OpenBatches::SharedOpenBatch> window_;
  size_t next_send_offset_ = 0;
  std::pair<ReplicaId, Term> stream_{no_replica, 0};  // The leader that the batches were sent to.
  bool was_leading_ = false;
  Duration leader_deadline_{};  // Batches wait for a leader until then.
  Duration full_disk_deadline_{};
  std::array<Duration, max_replica_count> next_forward_times_{};  // Of a follower, per peer.

  Duration age_time_{};  // Always runs, and slower while the ledger is busy.
  Duration
      service_time_{};    // Runs while a leader has batches to order, and slower while replication is busy.
  Duration wait_time_{};  // The part of it in which the current leader has had the oldest batch.
  bool was_log_full_ = false;  // Since the previous batch has finished.
  FlowMeter ordered_flow_;
  Duration last_tick_time_{};
  Duration next_resend_time_{};
  Duration next_bypass_time_{};
  LogIndex observed_commit_index_ = 0;
  Duration busy_deadline_{};
};

}  // namespace lemark
