#pragma once

#include <map>

#include "replica/context.h"

namespace lemark {

// A follower's knowledge of its leader, from heartbeats.
class LeaderMonitor {
 public:
  explicit LeaderMonitor(ReplicaContext& context) : context_(context) {}

  void handle_message(const Cause& cause, const Heartbeat& message);
  void handle_message(const Cause& cause, const Handover& message);
  void handle_message(const Cause& cause, const Complaint& message);
  void handle_disconnect(ReplicaId peer);
  void handle_tick();

  // The live leader of the current term, which may be this replica, or no_replica.
  ReplicaId get_leader() const;
  // The replica that the last leader handed over to, while its election may still be in progress, or
  // no_replica.
  ReplicaId get_successor() const;
  // Whether this replica stands as that successor. It then queues batches instead of redirecting them.
  bool is_taking_over() const;
  // The verified ballot of the current term's leader, or nullptr.
  const Ballot* find_leader_ballot() const;
  EntryId get_leader_last_id() const { return leader_last_id_; }
  ReplicaId get_relay() const { return relay_; }

  // Tells the peers that the leader does not commit a forwarded batch. Call it for as long as that lasts.
  // A leader is distrusted only once a majority complains, so that a minority's complaints cost nothing.
  void send_complaint();
  // Ignores the heartbeats of `replica` for a while, and refuses it votes for longer. A leader that a
  // majority distrusts loses its leadership.
  void distrust_replica(ReplicaId replica);
  bool is_distrusted_candidate(ReplicaId replica) const;

 private:
  HeartbeatReply build_heartbeat_reply() const;
  bool was_distrusted_within(ReplicaId replica, int election_timeout_count) const;
  ReplicaSet get_complainants() const;
  void adopt_relay(ReplicaId relay);
  void forget_leader(Duration max_election_delay);

  ReplicaContext& context_;
  Ballot ballot_;
  bool is_leader_live_ = false;
  Term resigned_term_ = 0;
  ReplicaId successor_ = no_replica;
  Duration successor_deadline_{};
  Duration last_heartbeat_time_{};
  EntryId leader_last_id_;
  ReplicaId relay_ = no_replica;
  Duration next_relay_change_time_{};
  std::map<ReplicaId, std::pair<Term, Duration>> complaints_;  // Each replica's latest, with its time.
  std::array<std::optional<Duration>, max_replica_count> distrust_times_;
};

}  // namespace lemark
