#pragma once

#include <map>

#include "consensus/consensus.h"
#include "protocol/certifier.h"
#include "protocol/durable_signer.h"
#include "protocol/election.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Drops the checkpoints of an equivocating leader that can never have been certified. Without that, correct
// replicas with conflicting logs of one term would neither vote for nor follow each other.
//
// A replica whose checkpoints stay uncommitted after their term compares them with its peers' logs. It
// abandons a checkpoint once so many peers have denied it that the others are no quorum. One false denial
// could erase a receipted entry, so the bad replica must be known first. A leader is known to be bad once
// two peers report a conflict between its proposals, because one of the two is correct.
class BranchResolver : public Component {
 public:
  BranchResolver(Runtime& runtime, Consensus& consensus, Messenger& messenger, LeaderMonitor& leader_monitor,
                 DurableSigner& signer, ProtocolLog& log, Certifier& certifier, Election& election)
      : Component(runtime),
        consensus_(consensus),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        signer_(signer),
        log_(log),
        certifier_(certifier),
        election_(election) {}

  void handle_message(const Cause& cause, const BranchRequest& message);
  void handle_message(const Cause& cause, const BranchReply& message);

  void handle_tick() override;
  void make_progress() override;

 private:
  struct PeerReport {
    std::vector<Checkpoint> denied_checkpoints;
    ReplicaId equivocating_leader = no_replica;
  };

  bool has_stale_checkpoints() const;
  BranchPoint get_point(const Checkpoint& checkpoint) const;
  // The last checkpoint of each term, and those of the last term at doubling distances from its end.
  std::vector<BranchPoint> list_points() const;
  // The leader that has proposed both one of `points` and a conflicting checkpoint of this log, or
  // no_replica.
  ReplicaId find_conflict(const std::vector<BranchPoint>& points) const;
  void record_equivocation_report(ReplicaId peer, ReplicaId leader);
  ReplicaSet collect_witnesses(const Checkpoint& checkpoint) const;
  void abandon_denied_checkpoints(const Cause& cause);

  Consensus& consensus_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;
  DurableSigner& signer_;
  ProtocolLog& log_;
  Certifier& certifier_;
  Election& election_;

  Duration next_request_time_{};
  // These are forgotten when the commit advances.
  EntryId commit_id_;
  std::map<ReplicaId, PeerReport> reports_;
  ReplicaId bad_leader_ = no_replica;
  std::optional<EntryId> truncation_;  // Waits for the lowered mark to become durable.
};

}  // namespace lemark
