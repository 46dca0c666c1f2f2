#pragma once

#include <map>

#include "replica/context.h"
#include "replication/send_window.h"

namespace lemark {

// Streams this replica's log to its subscribers. Every replica is a source: as the leader, as a relay,
// or for a recovering peer.
class FrameSender {
 public:
  explicit FrameSender(ReplicaContext& context) : context_(context) {}

  void handle_message(const Cause& cause, const Subscribe& message);
  void handle_message(const Cause& cause, const Progress& message);
  void handle_message(const Cause& cause, const Unsubscribe& message);
  // Call after the log loses entries.
  void end_subscriptions();

  void handle_tick();
  void make_progress();

 private:
  struct Subscription {
    uint64_t id = 0;
    LogIndex next_index = 0;
    SendWindow window;
    Duration last_message_time{};
  };

  Subscription* find_subscription(ReplicaId peer, uint64_t id);
  Divergence describe_divergence(uint64_t subscription_id, EntryId common_id) const;
  void send_frame(ReplicaId peer, Subscription& subscription, const Frame& frame);
  void read_stored_frames(ReplicaId peer, const Subscription& subscription);
  void hand_over_for_corruption();
  void send_stored_frames(ReplicaId peer, Subscription& subscription,
                          const Result<std::vector<SharedFrame>>& frames);

  ReplicaContext& context_;
  std::map<ReplicaId, Subscription> subscriptions_;
  Duration next_handover_time_{};
  ReplicaSet reading_peers_ = 0;  // Each peer has at most one disk read in progress.
};

}  // namespace lemark
