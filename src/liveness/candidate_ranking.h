#pragma once

#include "consensus/consensus.h"
#include "liveness/latency_model.h"
#include "liveness/link_monitor.h"
#include "protocol/candidate_order.h"
#include "protocol/leader_monitor.h"
#include "runtime/runtime.h"

namespace lemark {

// Orders the voters by how well each would serve as the next leader.
class CandidateRanking : public Component, public CandidateOrder {
 public:
  CandidateRanking(Runtime& runtime, const Consensus& consensus, const LeaderMonitor& leader_monitor,
                   const LinkMonitor& link_monitor)
      : Component(runtime),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        link_monitor_(link_monitor) {}

  // The result is valid until the next message or tick.
  LatencyModel build_latency_model() const;
  // Whether `replica` answers probes late, and much later than the others do.
  bool is_slow_to_respond(const LatencyModel& model, ReplicaId replica) const;
  std::vector<ReplicaId> list_candidates() const override;
  bool is_able_to_lead(ReplicaId replica) const override;
  // Excludes `replica` from the candidates for a while, and twice as long each further time.
  void start_backoff(ReplicaId replica);

  void handle_tick() override;

 private:
  struct Backoff {
    Duration duration{};
    Duration end_time{};
  };

  bool is_candidate(const LatencyModel& model, ReplicaId replica) const;

  const Consensus& consensus_;
  const LeaderMonitor& leader_monitor_;
  const LinkMonitor& link_monitor_;

  ReplicaId last_leader_ = no_replica;
  std::array<Backoff, max_replica_count> backoffs_{};
};

}  // namespace lemark
