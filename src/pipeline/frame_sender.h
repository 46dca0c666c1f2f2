#pragma once

#include <map>

#include "consensus/consensus.h"
#include "history/history.h"
#include "ledger/ledger.h"
#include "liveness/backlog_monitor.h"
#include "pipeline/frame_log.h"
#include "pipeline/frame_window.h"
#include "pipeline/log_writer.h"
#include "protocol/leadership.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Streams this replica's log to its subscribers. Every replica is a source: as the leader, as a relay,
// or for a recovering peer.
class FrameSender : public Component, public FrameObserver {
 public:
  FrameSender(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, Messenger& messenger,
              ProtocolLog& log, Leadership& leadership, LogWriter& log_writer, const History& history,
              FrameLog& frame_log, const BacklogMonitor& backlog_monitor);

  void handle_message(const Cause& cause, const Subscribe& message);
  void handle_message(const Cause& cause, const Progress& message);
  void handle_message(const Cause& cause, const Unsubscribe& message);
  void handle_message(const Cause& cause, const BlockRequest& message);
  void handle_rollback(LogIndex last_index) override;

  void handle_tick() override;
  void make_progress() override;

 private:
  struct Subscription {
    uint64_t id = 0;
    LogIndex next_index = 0;
    FrameWindow window;
    Duration last_message_time{};
    std::map<ReplicaId, Duration> inline_deadlines;  // Until then, each origin's blocks stay in the frames.
    uint64_t requestable_bytes = 0;  // The blocks that were omitted, less those that were requested.
  };

  Subscription* find_subscription(ReplicaId peer, uint64_t id);
  Divergence describe_divergence(uint64_t subscription_id, EntryId common_id) const;
  void send_frame(ReplicaId peer, Subscription& subscription, const Frame& frame,
                  std::span<const BlockReference> shared_blocks = {});
  void read_stored_frames(ReplicaId peer, const Subscription& subscription);
  void hand_over_for_corruption();
  void send_stored_frames(ReplicaId peer, Subscription& subscription,
                          const Result<std::vector<SharedFrame>>& frames);

  const Ledger& ledger_;
  const Consensus& consensus_;
  Messenger& messenger_;
  ProtocolLog& log_;
  Leadership& leadership_;
  LogWriter& log_writer_;
  const History& history_;
  FrameLog& frame_log_;
  const BacklogMonitor& backlog_monitor_;

  std::map<ReplicaId, Subscription> subscriptions_;
  // During make_progress: frames without their shared blocks, by first index. Most subscribers need the same.
  std::map<LogIndex, SharedBytes> compact_tails_;
  Duration next_handover_time_{};
  ReplicaSet reading_peers_ = 0;  // Each peer has at most one disk read in progress.
};

}  // namespace lemark
