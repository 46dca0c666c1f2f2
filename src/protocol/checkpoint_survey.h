#pragma once

#include <array>
#include <map>

#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Reverted machines have forgotten their co-signatures. Together with lagging replicas, they could elect a
// leader that lacks receipted transfers, although a running peer holds them.
//
// A reverted process needs new connections, even if its memory was restored, because its TLS state is stale.
// So a new connection carries no message that counts toward a quorum until it is verified. For that, the
// replica asks its peers for their last checkpoints, and waits for one of:
//   - a quorum of replies over connections that are still verified, which shows that nothing was reverted;
//   - replies of all voters;
//   - replies of a quorum of other voters, each of which has verified this replica in the first way; or
//   - a timeout, because a majority must resume without the others.
// In the last three cases, each reply becomes a claim: for one more timeout, the replica supports no log that
// is behind it. A claim has no proof, so it must expire.
//
// A replica that replays a long log can neither reply nor lead. So it repeats a ReplayNotice with its mark,
// which is a claim that each repetition extends, up to a limit that bounds the harm of a false one.
//
// All of this only delays legal steps, so the specification has no rule for it.
class CheckpointSurvey : public Component {
 public:
  CheckpointSurvey(Runtime& runtime, SurveyStatus& status, const Consensus& consensus,
                   const ConfigurationChain& configurations, Messenger& messenger,
                   const LeaderMonitor& leader_monitor, const ProtocolLog& log)
      : Component(runtime),
        status_(status),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        leader_monitor_(leader_monitor),
        log_(log) {
    announce_replay();
  }

  void handle_message(const Cause& cause, const ReplayNotice& message);
  void handle_message(const Cause& cause, const CheckpointRequest& message);
  void handle_message(const Cause& cause, const CheckpointReply& message);
  // Release 1.2.0 reads no CheckpointRequest, so it gets a PreVoteRequest for term 0, which it refuses.
  void handle_pre_vote_reply(const Cause& cause, const PreVoteReply& message);

  bool is_connection_verified(ReplicaId peer) const;
  // False while a claim is ahead of `checkpoint`, the last one of a candidate.
  bool can_support_candidate(EntryId checkpoint) const;
  // False while a claim is ahead of this replica's log, or conflicts with it.
  bool can_support_own_log() const;
  // The same, and false while the connection to the proposer of the last checkpoint is unverified.
  bool can_support_leader() const;

  void handle_tick() override;
  void make_progress() override { runtime_.publish_flag(status_.can_support_own_log, can_support_own_log()); }

 private:
  struct Claim {
    std::optional<Checkpoint> checkpoint;  // Empty from a ReplayNotice until the next reply.
    EntryId min_id;                        // At least checkpoint->id.
    Duration deadline{};
  };
  struct Peer {
    std::optional<uint64_t> connection_generation;  // Empty while it is not in the configuration.
    uint64_t first_round = 0;  // The first that started after its connections changed. At most round_.
    bool is_verified = false;
    bool is_verified_by_quorum = false;  // Implies is_verified.
    std::optional<Duration> deadline;  // Of the verification. Set by its first reply while it is unverified.
    CheckpointReply reply;             // The latest.
    std::optional<EntryId> pre_vote_checkpoint;  // Of its latest PreVoteReply.
    Duration next_request_time{};
    bool has_claimed = false;
    std::optional<Duration>
        max_replay_deadline;  // Set by its first ReplayNotice, and reset with has_claimed.
  };

  void announce_replay();
  void observe_connections();
  void verify_connections();
  void send_requests();
  void record_claim(ReplicaId id);
  bool has_conflict(const Claim& claim) const;
  bool is_replaying(ReplicaId id) const;
  bool is_voter(ReplicaId id) const;
  // The peers that have replied in `first_round` or later.
  ReplicaSet get_responders(uint64_t first_round) const;
  // Whether this replica and the verified ones of `peers` are a quorum.
  bool has_verified_quorum(ReplicaSet peers = ~ReplicaSet{0}) const;
  template <typename Predicate>
  ReplicaSet select_peers(Predicate matches) const;

  SurveyStatus& status_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const LeaderMonitor& leader_monitor_;
  const ProtocolLog& log_;

  // Starts at a random number, so that no reply to an earlier process counts.
  uint64_t round_ = consensus_.get_stamp().incarnation >> 1;
  std::array<Peer, max_replica_count> peers_;
  std::map<ReplicaId, Claim> claims_;  // Until their deadlines.
};

}  // namespace lemark
