#pragma once

#include <map>

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "pipeline/catch_up_router.h"
#include "pipeline/frame_log.h"
#include "pipeline/log_writer.h"
#include "protocol/certifier.h"
#include "protocol/configuration_chain.h"
#include "protocol/durable_signer.h"
#include "protocol/frame_time_gate.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// The blocks of a frame that this replica has verified before the frame arrived.
struct KnownBlocks {
  std::vector<BlockReference> references;
  std::vector<std::shared_ptr<const std::vector<SharedBatch>>> batches;  // Per reference.
};

// Keeps a follower subscribed to one source, and appends the frames that it sends.
//
// The source is the leader or its successor, the site's relay, the choice of CatchUpRouter, or any peer while
// recovering without a leader.
//
// No source is trusted: an unsigned tail counts for nothing until a checkpoint confirms it, and it is dropped
// whenever a subscription starts.
class FrameReceiver : public Component {
 public:
  FrameReceiver(Runtime& runtime, ReceiverStatus& status, const Ledger& ledger, const Consensus& consensus,
                const ConfigurationChain& configurations, FrameTimeGate& time_gate, Messenger& messenger,
                LeaderMonitor& leader_monitor, DurableSigner& signer, ProtocolLog& log, Certifier& certifier,
                LogWriter& log_writer, FrameLog& frame_log, const InputMonitor& input_monitor,
                CatchUpRouter& catch_up_router)
      : Component(runtime),
        status_(status),
        ledger_(ledger),
        consensus_(consensus),
        configurations_(configurations),
        time_gate_(time_gate),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        signer_(signer),
        log_(log),
        certifier_(certifier),
        log_writer_(log_writer),
        frame_log_(frame_log),
        input_monitor_(input_monitor),
        catch_up_router_(catch_up_router) {}

  void handle_message(const Cause& cause, const FrameDelivery& message);
  void handle_message(const Cause& cause, const Divergence& message);
  void handle_message(const Cause& cause, const SubscriptionEnd& message);
  void handle_disconnect(ReplicaId peer);

  bool is_current(const Cause& cause, uint64_t subscription_id) const;
  // Requires is_current. Throws Error(invalid_argument).
  void enqueue_frame(const Cause& cause, SharedFrame frame, KnownBlocks known_blocks);
  // Notes that a frame of an earlier subscription has arrived from `sender`.
  void observe_stale_frame(ReplicaId sender, size_t byte_count);
  // Notes input from the source that the next frame waits behind, or is a part of.
  void observe_source_input(size_t byte_count);
  // Notes whether the next frame of a lagging replica waits for requested blocks. Those queue behind later
  // frames, which then show no loss.
  void set_awaiting_blocks(bool is_awaiting) { subscription_.is_awaiting_blocks = is_awaiting; }
  // When input from the source last postponed the stall timeout without completing a frame.
  Duration get_input_time() const { return subscription_.input_time; }
  // Notes that the next frame waits for this replica's own pool, which is no stall of its source.
  void observe_local_delay() { subscription_.last_progress_time = runtime_.get_time(); }
  // True if received frames have waited to be appended for a while, without a break.
  bool is_backlogged() const;

  void handle_tick() override;
  void make_progress() override;

 private:
  struct IncomingFrame {
    SharedFrame frame;
    Cause cause;
    Duration arrival_time{};
    KnownBlocks known_blocks;
    bool is_started = false;
    bool is_verified = false;
    Result<FramePreparation> preparation;  // The pool owns it from is_started until is_verified.
  };
  struct Truncation {
    EntryId checkpoint;
    Cause cause;
  };
  struct Subscription {
    ReplicaId source = no_replica;
    uint64_t id = 0;
    std::map<LogIndex, std::shared_ptr<IncomingFrame>> frames;  // By first index.
    size_t queued_bytes = 0;
    std::optional<Truncation> truncation;  // Waits for a lowered mark to become durable.
    LogIndex appended_index = 0;
    size_t unacknowledged_bytes = 0;
    size_t unacknowledged_frame_count = 0;
    Duration last_acknowledgement_time{};
    Duration start_time{};
    Duration last_progress_time{};
    Duration last_idle_time{};      // When no received frame was waiting.
    Duration wait_start_time{};     // Of the wait for the next frame.
    uint64_t wait_start_bytes = 0;  // InputMonitor::get_received_bytes at that time.
    bool is_awaiting_blocks = false;
    Duration input_time{};
    size_t uncounted_input_bytes = 0;  // Since input_time.
  };

  bool is_subscribed_to_relay() const;
  // True while frames would probably be wasted, because a snapshot is about to replace the log.
  bool should_pause_replication() const;
  ReplicaId select_source() const;
  void update_subscription();
  // The next subscription starts from the end of the log as it then is.
  void cancel_subscription();
  // Cancels the subscription, and prefers another source if there is one.
  void abandon_source();
  void acknowledge_frames();
  bool is_waiting_for_source() const;
  bool has_lost_frame() const;
  void restart_frame_wait();
  void record_input_time(Duration time);
  Duration get_silence_timeout() const;
  Duration get_stall_timeout() const;
  void check_commit_progress();
  void distrust_stalled_leader();

  void apply_truncation();
  void start_verifications();
  void start_verification(const std::shared_ptr<IncomingFrame>& incoming);
  IncomingFrame* find_next_frame() const;
  bool try_accept_time(const SharedFrame& frame) const;
  bool may_use_disk_reserve() const;
  bool has_capacity_for(const Frame& frame) const;
  bool exceeds_uncommitted_limit(const FrameHeader& header) const;
  void reject_stream(const Cause& cause, std::string_view message_name, const Error& error);
  void append_frames();
  void append_frame(const IncomingFrame& incoming);

  ReceiverStatus& status_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  FrameTimeGate& time_gate_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  DurableSigner& signer_;
  ProtocolLog& log_;
  Certifier& certifier_;
  LogWriter& log_writer_;
  FrameLog& frame_log_;
  const InputMonitor& input_monitor_;
  CatchUpRouter& catch_up_router_;

  Subscription subscription_;
  // Per former source, what it may still have in flight.
  std::array<uint64_t, max_replica_count> max_abandoned_bytes_{};
  uint64_t abandoned_branch_count_ = 0;
  int stall_count_ = 0;
  size_t verifying_frame_count_ = 0;
  size_t recovery_source_offset_ = 0;
  Duration next_subscription_time_{};
  Duration relay_retry_time_{};
  // Until then, partial input from a relay counts, because another source has been slow too.
  Duration slow_relay_deadline_{};
  // How long this source and commit index have lasted with uncommitted entries, while subscribed.
  std::pair<ReplicaId, LogIndex> commit_wait_position_{no_replica, 0};
  Duration commit_wait_time_{};
  Duration commit_check_time_{};
  std::optional<std::pair<Term, EntryId>> stalled_position_;  // With the highest certificate at that time.
  // The highest certified checkpoint, and when it last changed.
  EntryId certified_id_;
  Duration certified_time_{};
};

}  // namespace lemark
