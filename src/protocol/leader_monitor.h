#pragma once

#include <map>

#include "consensus/consensus.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// A follower's knowledge of its leader, from heartbeats.
class LeaderMonitor : public Component {
 public:
  LeaderMonitor(Runtime& runtime, const Consensus& consensus, Messenger& messenger)
      : Component(runtime), consensus_(consensus), messenger_(messenger) {}

  // Both come from the verified leader of the current term.
  void record_heartbeat(const Heartbeat& heartbeat);
  void record_handover(ReplicaId successor);
  void handle_message(const Cause& cause, const Complaint& message);
  void handle_disconnect(ReplicaId peer);
  void handle_tick() override;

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
  Term get_resigned_term() const { return resigned_term_; }
  // If the leader was lost since the last call, returns the limit of a random delay before standing.
  std::optional<Duration> take_max_election_delay() {
    return std::exchange(max_election_delay_, std::nullopt);
  }

  // Tells the peers that the leader does not commit a forwarded batch. Call it for as long as that lasts.
  // A leader is distrusted only once a majority complains, so that a minority's complaints cost nothing.
  void send_complaint();
  // The replicas that have recently complained in the current term.
  ReplicaSet get_complainants() const;
  // Ignores the heartbeats of `replica` for a while, and refuses it votes for longer. A leader that a
  // majority distrusts loses its leadership.
  void distrust_replica(ReplicaId replica);
  bool is_distrusted_leader(ReplicaId replica) const;
  bool is_distrusted_candidate(ReplicaId replica) const;

 private:
  bool was_distrusted_within(ReplicaId replica, int election_timeout_count) const;

  void adopt_relay(ReplicaId relay);
  void forget_leader(Duration max_election_delay);

  const Consensus& consensus_;
  Messenger& messenger_;

  Ballot ballot_;
  bool is_leader_live_ = false;
  Term resigned_term_ = 0;
  ReplicaId successor_ = no_replica;
  Duration successor_deadline_{};
  Duration last_heartbeat_time_{};
  std::optional<Duration> max_election_delay_;
  EntryId leader_last_id_;
  ReplicaId relay_ = no_replica;
  Duration next_relay_change_time_{};
  std::map<ReplicaId, std::pair<Term, Duration>> complaints_;  // Each replica's latest, with its time.
  std::array<std::optional<Duration>, max_replica_count> distrust_times_;
};

}  // namespace lemark
