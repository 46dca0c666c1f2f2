#pragma once

#include "liveness/backlog_monitor.h"
#include "liveness/omission_timer.h"
#include "liveness/storage_monitor.h"
#include "pipeline/governance.h"

namespace lemark {

// Replaces a leader that omits a governance proposal, such as the freeze of a stolen key.
//
// A client submits its proposal to every replica, again and again. A follower that finds it executable passes
// the repetitions on, so that no party can depose a correct leader by withholding a proposal from it. It
// complains if the leader appends nothing. It never sends a proposal at another time, so an abandoned one
// does not execute later.
class ProposalForwarder : public Component {
 public:
  ProposalForwarder(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, Messenger& messenger,
                    LeaderMonitor& leader_monitor, const BacklogMonitor& backlog_monitor,
                    const StorageMonitor& storage_monitor, Governance& governance)
      : Component(runtime),
        ledger_(ledger),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        backlog_monitor_(backlog_monitor),
        storage_monitor_(storage_monitor),
        governance_(governance),
        timer_(runtime, leader_monitor) {}

  void submit_proposal(const SignedProposal& signed_proposal, const Callback<std::string>& callback);
  void handle_message(const Cause& cause, const ForwardedProposal& message);
  void handle_tick() override;

 private:
  // All proposals on one state share this, since the first that executes outdates the others.
  struct TimedProposal {
    SharedConfigurationState state;
    Duration start_time{};
    Duration expiry_time{};
    Duration next_send_time{};
    ReplicaId leader = no_replica;
    int send_count = 0;                     // To that leader.
    ReplicaId accused_leader = no_replica;  // The last that this replica has complained about.
  };

  // Whether a correct leader would append it, as far as this replica's state shows.
  bool is_executable(const SignedProposal& signed_proposal) const;
  // Whether a correct leader could wait for a majority of `voters` to catch up. No copy is sent meanwhile, so
  // that time causes no complaint.
  bool may_leader_postpone(ReplicaSet voters) const;
  // The same for the learners among `voters`, which must have caught up and have the whole history.
  bool may_leader_postpone_promotion(ReplicaSet voters) const;
  void record_submission(const SignedProposal& signed_proposal);
  void forward_proposal(const SignedProposal& signed_proposal);

  const Ledger& ledger_;
  const Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  const BacklogMonitor& backlog_monitor_;
  const StorageMonitor& storage_monitor_;
  Governance& governance_;

  std::optional<TimedProposal> proposal_;
  OmissionTimer timer_;
  ReplicaSet verifying_peers_ = 0;
  std::array<Duration, max_replica_count> next_receive_times_{};
};

}  // namespace lemark
