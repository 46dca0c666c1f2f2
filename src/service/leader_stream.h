#pragma once

#include <deque>

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "liveness/link_monitor.h"
#include "pipeline/group_sender.h"
#include "pipeline/proposer.h"
#include "protocol/leader_monitor.h"
#include "protocol/leadership.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "service/dropped_positions.h"
#include "service/omission_clock.h"
#include "service/open_batches.h"
#include "service/origin_queue.h"
#include "wire/messages.h"

namespace lemark {

// Gets an origin's admitted batches ordered by whichever replica leads. A backlog waits here, where members
// get equal shares of the CongestionWindow, and one client stream's batches reach each leader in order.
//
// A batch is abandoned once no client of this replica waits for it. It then goes to no further leader, and
// expires at an age that all copies share, so a client knows from when it cannot execute.
class LeaderStream : public Component {
 public:
  LeaderStream(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
               LeaderMonitor& leader_monitor, ProtocolLog& log, Leadership& leadership, Proposer& proposer,
               GroupSender& group_sender, OpenBatches& open_batches, const LinkMonitor& link_monitor,
               OmissionClock& omission_clock)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        log_(log),
        leadership_(leadership),
        proposer_(proposer),
        group_sender_(group_sender),
        open_batches_(open_batches),
        link_monitor_(link_monitor),
        omission_clock_(omission_clock) {}

  OpenBatch& enqueue_batch(const QueuedBatch& queued, uint8_t stream_number);
  // Returns true if it has dropped the abandoned batch `open`, since `retry` must follow the earlier batches
  // of its own stream.
  bool try_drop_for_retry(OpenBatch& open, const SignedBatch& retry);
  // Keeps the later batches of a client stream behind `open`, which that stream has sent again.
  void add_retry(const OpenBatches::SharedOpenBatch& open, uint8_t stream_number);
  // Sends again what the log lacks. While the ledger is busy, that is only a batch without a group_number.
  void resend_batches();

  // True if a leader is known, or batches may still wait for one.
  bool expects_leader() const;
  // True while this follower is so far behind the quorum that it would set its clients' latency.
  bool is_lagging() const { return is_lagging_; }
  bool is_leader_disk_full() const { return runtime_.get_time() < full_disk_deadline_; }
  // True if entries have recently committed or waited to commit, or slow links delay the batches.
  bool is_ledger_busy() const { return runtime_.get_time() < busy_deadline_; }
  bool is_waiting_for_links() const;
  bool has_large_output() const { return open_batches_.get_totals().sent_bytes >= min_slow_link_bytes; }
  // The leader that the batches were last sent to.
  ReplicaId get_receiver() const { return stream_.first; }
  // Of those that have left the queue. Returns nullptr if there is none.
  OpenBatch* find_oldest_batch() const { return window_.empty() ? nullptr : window_.front().get(); }
  Duration get_age(const OpenBatch& open) const;
  OpenBatch::Delivery create_delivery(ReplicaId leader, Duration age) const;
  SubmitUpdate create_redirection() const;

  void handle_message(const Cause& cause, const GroupRequest& message);
  void handle_tick() override;
  void make_progress() override;

 private:
  // Copies of fewer bytes are harmless, so the leader's claim of a slow link does not delay them.
  static constexpr size_t min_slow_link_bytes = size_t{32} << 10;
  // Beyond this many windows, only a member whose whole demand is below its share may send.
  static constexpr size_t max_window_multiple = 3;

  void redirect_batches();
  // Redirects the clients of every batch that the log lacks.
  void redirect_waiting_clients();
  void measure_lag();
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
  bool has_expired(const OpenBatch& open) const;
  // Returns BatchGroup::deadline_milliseconds: the latest time at which `open` expires if it is abandoned.
  uint64_t compute_deadline(const OpenBatch& open) const;
  void drop_abandoned_batch(OpenBatch& open);
  // Refuses the batches that must not be sent again.
  void refuse_unrepeatable_batches();
  void remove_finished_batches();

  const Ledger& ledger_;
  const Consensus& consensus_;
  LeaderMonitor& leader_monitor_;
  ProtocolLog& log_;
  Leadership& leadership_;
  Proposer& proposer_;
  GroupSender& group_sender_;
  OpenBatches& open_batches_;
  const LinkMonitor& link_monitor_;
  OmissionClock& omission_clock_;

  OriginQueue queue_;
  // Of the last dequeue_batch. While they are equal, the members that it has skipped are not tested again.
  std::tuple<bool, bool, uint64_t, Duration> dequeue_conditions_;
  DroppedPositions dropped_positions_;
  // The batches that have left the queue, in order. A finished one leaves only after all older ones.
  std::deque<OpenBatches::SharedOpenBatch> window_;
  size_t next_send_offset_ = 0;
  std::pair<ReplicaId, Term> stream_{no_replica, 0};  // The leader that the batches were sent to.
  bool was_leading_ = false;
  Duration leader_deadline_{};  // Batches wait for a leader until then.
  Duration full_disk_deadline_{};

  Duration age_time_{};  // Always runs, and slower while the ledger is busy.
  Duration last_tick_time_{};
  LogIndex observed_commit_index_ = 0;
  Duration busy_deadline_{};

  // The highest certified index at each recent tick, while this replica has not committed it.
  std::deque<std::pair<Duration, EntryId>> lag_samples_;
  bool is_lagging_ = false;
};

}  // namespace lemark
