#pragma once

#include "consensus/consensus.h"
#include "protocol/certifier.h"
#include "protocol/clock_readings.h"
#include "protocol/configuration_chain.h"
#include "protocol/disaster_recovery.h"
#include "protocol/durable_signer.h"
#include "protocol/leader_monitor.h"
#include "protocol/leadership.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "protocol/signature_checks.h"
#include "protocol/vote_proofs.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// How far one unproven claim moves the term. A replica that stands next moves less far than its voters, so
// that they reach its term in one step.
constexpr unsigned max_voter_term_step = 1024;
constexpr unsigned max_leader_term_step = max_voter_term_step - 1;
constexpr unsigned max_candidate_term_step = 256;

// Pre-votes and votes, as a candidate and as a voter.
class Election : public Component {
 public:
  Election(Runtime& runtime, Consensus& consensus, const ConfigurationChain& configurations,
           Messenger& messenger, const SignatureChecks& signatures, DisasterRecovery& recovery,
           LeaderMonitor& leader_monitor, const CandidateOrder& ranking, DurableSigner& signer,
           ProtocolLog& log, CheckpointSurvey& survey, const VoteProofs& vote_proofs, Leadership& leadership,
           Certifier& certifier, ClockReadings& clock_readings)
      : Component(runtime),
        consensus_(consensus),
        configurations_(configurations),
        messenger_(messenger),
        signatures_(signatures),
        recovery_(recovery),
        leader_monitor_(leader_monitor),
        ranking_(ranking),
        signer_(signer),
        log_(log),
        survey_(survey),
        vote_proofs_(vote_proofs),
        leadership_(leadership),
        certifier_(certifier),
        clock_readings_(clock_readings) {}

  void handle_message(const Cause& cause, const PreVoteRequest& message);
  void handle_message(const Cause& cause, const PreVoteReply& message) {
    if (message.requested_term == 0) return survey_.handle_pre_vote_reply(cause, message);
    handle_pre_vote(cause, message, /*is_unconfirmed=*/false);
  }
  void handle_message(const Cause& cause, const UnconfirmedPreVote& message) {
    handle_pre_vote(cause, message.reply, /*is_unconfirmed=*/true);
  }
  void handle_message(const Cause& cause, const VoteRequest& message) { handle_request({cause, message}); }
  void handle_message(const Cause& cause, const UnconfirmedVoteRequest& message) {
    handle_request({cause, message.request, /*is_unconfirmed=*/true});
  }
  void handle_message(const Cause& cause, const VoteReply& message) {
    handle_message(cause, QualifiedVote{message});
  }
  void handle_message(const Cause& cause, const QualifiedVote& vote);
  void handle_message(const Cause& cause, const HeartbeatReply& message);

  // Restarts the election timer and abandons a pre-vote.
  void postpone_election();
  // Stands after the better-placed candidates, or within `max_random_delay` if there is no ranking.
  void schedule_election(Duration max_random_delay);
  // Reports that the current term has a leader.
  void acknowledge_leader();
  // Stands in the next term without a pre-vote, if this replica may stand.
  void start_election();
  // Moves toward a higher term that a peer claims without proof. The step and the rate are limited,
  // so that a bad replica can neither exhaust the terms nor prevent every election.
  void observe_claimed_term(Term term, const Cause& cause, unsigned max_step = max_candidate_term_step);

  // Handles the vote request of `successor`, if it overtook the leader's announcement of the handover.
  void handle_early_request(ReplicaId successor);

  // The highest checkpoint that a recent pre-vote request has claimed for its sender.
  EntryId get_candidate_checkpoint() const;

  void handle_tick() override;
  void make_progress() override;

 private:
  struct ReceivedRequest {
    Cause cause;
    VoteRequest message;
    bool is_unconfirmed = false;
  };

  void handle_pre_vote(const Cause& cause, const PreVoteReply& message, bool is_unconfirmed);
  void handle_request(const ReceivedRequest& request);
  ReplicaSet get_self_if_unconfirmed() const {
    return consensus_.is_signer_unconfirmed() ? to_replica_set(runtime_.get_self()) : 0;
  }
  bool can_stand() const;
  void expedite_election(Duration delay);
  bool is_open_to_candidate(ReplicaId candidate) const;
  void yield_learner_log(EntryId candidate_checkpoint);
  bool is_collecting_votes() const;
  bool is_election_young() const;
  bool is_waiting_for_vote_syncs() const;
  void start_pre_vote();
  void send_requests();
  void send_vote_request(ReplicaId voter);
  void send_vote_reply(ReplicaId candidate, std::optional<Signature> vote);
  Signature sign_vote(const Ballot& ballot);
  void add_vote(const ReplicaSignature& vote, const Cause& cause);

  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  const SignatureChecks& signatures_;
  DisasterRecovery& recovery_;
  LeaderMonitor& leader_monitor_;
  const CandidateOrder& ranking_;
  DurableSigner& signer_;
  ProtocolLog& log_;
  CheckpointSurvey& survey_;
  const VoteProofs& vote_proofs_;
  Leadership& leadership_;
  Certifier& certifier_;
  ClockReadings& clock_readings_;

  Duration deadline_{};
  Duration timer_start_time_{};
  Duration tick_time_{};
  Duration heartbeat_deadline_ = Duration::max();
  bool has_deferred_election_ = false;  // Since the last restart of the timer.
  Duration next_request_time_{};
  int failed_election_count_ = 0;
  std::array<Duration, max_replica_count> next_term_claim_times_{};
  std::array<int, max_replica_count> large_step_counts_{};  // Since the last leader.

  // As a candidate.
  Term pre_vote_term_ = 0;  // 0 outside a pre-vote.
  ReplicaSet pre_voters_ = 0;
  ReplicaSet unconfirmed_pre_voters_ = 0;
  Duration claim_resume_time_{};
  ElectionCertificate election_;
  ReplicaSet voters_ = 0;
  ReplicaSet unconfirmed_voters_ = 0;
  std::array<EntryId, max_replica_count> peer_checkpoints_{};

  // As a voter.
  std::optional<Ballot> unsent_ballot_;  // Waits for the vote to become durable.
  Checkpoint checkpoint_at_request_;
  EntryId candidate_checkpoint_;
  Duration candidate_expiry_time_{};
  // The term of this process's latest vote, and the incarnation of the candidate that it was granted to.
  std::pair<Term, uint64_t> last_grant_;
  bool is_candidate_unconfirmed_ = false;                    // Of unsent_ballot_.
  std::optional<ReceivedRequest> early_request_;             // The latest that arrived under a live leader.
  std::array<int, max_replica_count> unused_vote_counts_{};  // Votes given since the last leader.
};

}  // namespace lemark
