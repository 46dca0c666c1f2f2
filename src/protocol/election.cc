#include "protocol/election.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// Correct replicas are rarely further apart. Each larger step doubles the delay before the peer's next one.
constexpr unsigned max_usual_term_step = 16;
constexpr int max_large_step_count = 6;
// Slow processors or links can make an election outlast the timeout, so the timeout grows.
constexpr int max_timeout_factor = 32;
// A candidate that gets this many votes, or moves the term this often, without ever leading is distrusted.
constexpr int max_unused_vote_count = 4;

}  // namespace

void Election::postpone_election() {
  const Duration timeout =
      runtime_.options.election_timeout * std::clamp(failed_election_count_, 1, max_timeout_factor);
  deadline_ = runtime_.get_time() + timeout + runtime_.draw_duration(timeout / 2);
  timer_start_time_ = runtime_.get_time();
  pre_vote_term_ = 0;
  heartbeat_deadline_ = Duration::max();
  has_deferred_election_ = false;
  leader_monitor_.take_max_election_delay();
}

void Election::schedule_election(Duration max_random_delay) {
  heartbeat_deadline_ = Duration::max();
  const std::vector<ReplicaId> candidates = ranking_.list_candidates();
  const auto position = std::ranges::find(candidates, runtime_.get_self());
  Duration delay = runtime_.options.heartbeat_interval / 2 * (position - candidates.begin());
  if (position == candidates.end()) delay += runtime_.draw_duration(max_random_delay);
  deadline_ = runtime_.get_time() + delay;
}

void Election::expedite_election(Duration delay) {
  deadline_ = std::min(deadline_, runtime_.get_time() + delay);
  heartbeat_deadline_ = Duration::max();
}

void Election::acknowledge_leader() {
  failed_election_count_ = 0;
  unused_vote_counts_ = {};
  large_step_counts_ = {};
  postpone_election();
  heartbeat_deadline_ = runtime_.get_time() + runtime_.options.election_timeout * timeouts::heartbeat;
}

// A claim needs no disk write, so it would otherwise always arrive before the votes.
bool Election::is_election_young() const {
  return consensus_.get_role() == Role::candidate && runtime_.get_time() < claim_resume_time_;
}

void Election::observe_claimed_term(Term term, const Cause& cause, unsigned max_step) {
  Duration& next_claim_time = next_term_claim_times_.at(cause.sender);
  if (term <= consensus_.get_term() || runtime_.get_time() < next_claim_time || is_election_young()) return;
  int& large_step_count = large_step_counts_.at(cause.sender);
  if (term - consensus_.get_term() > max_usual_term_step)
    large_step_count = std::min(large_step_count + 1, max_large_step_count);
  next_claim_time = runtime_.get_time() + runtime_.options.election_timeout / 2 * (1 << large_step_count);
  consensus_.observe_term(std::min(term, consensus_.get_term() + max_step), cause);
}

bool Election::can_stand() const {
  return consensus_.can_start_election() && survey_.can_support_own_log() &&
         !certifier_.has_conflicting_certificate();
}

bool Election::is_open_to_candidate(ReplicaId candidate) const {
  // The candidate need not be a voter here: its log may hold a promotion that this one lacks.
  return leader_monitor_.get_leader() == no_replica && !leader_monitor_.is_distrusted_candidate(candidate);
}

// A learner cannot stand, but a candidate that holds its uncommitted promotion needs its vote. It has
// co-signed nothing above its mark, so it drops those entries if they would make it refuse.
void Election::yield_learner_log(EntryId candidate_checkpoint) {
  const EntryId kept_id = std::max(consensus_.get_commit_id(), consensus_.get_signer_state().mark);
  if (consensus_.is_eligible_to_lead() || consensus_.is_recovering() || candidate_checkpoint < kept_id ||
      consensus_.can_support_candidate(candidate_checkpoint) || !consensus_.can_truncate_log(kept_id, {})) {
    return;
  }
  runtime_.environment.increment_counter("learner_log_yielded");
  log_.truncate_log(kept_id, {});
}

bool Election::is_collecting_votes() const {
  return consensus_.get_role() == Role::candidate && election_.ballot.term == consensus_.get_term();
}

// The follower stood in a failed election and cannot co-sign in this term. Its claim has no proof, so the
// leader moves the cluster to a later term itself.
void Election::handle_message(const Cause& cause, const HeartbeatReply& message) {
  if (!consensus_.is_leader() || message.term < consensus_.get_term()) return;
  if (message.term == consensus_.get_term()) return leadership_.record_reply(cause, message);
  // This leader's own successor will announce itself.
  if (message.has_leader || !leadership_.resign_for_reelection()) return;
  observe_claimed_term(message.term, cause, max_leader_term_step);
  start_election();
}

// A further candidate would void the votes that are being saved. The limit does not depend on the voter that
// claims to save one, unless every quorum needs it.
bool Election::is_waiting_for_vote_syncs() const {
  const StorageStatus& storage = runtime_.status.storage;
  const Duration max_duration =
      std::min(storage.get_sync_allowance(),
               runtime_.options.election_timeout * timeouts::max_election_sync_allowance);
  return storage.is_vote_pending && runtime_.get_time() - timer_start_time_ < max_duration;
}

void Election::handle_tick() {
  const Duration elapsed_time = runtime_.get_time() - std::exchange(tick_time_, runtime_.get_time());
  if (const auto max_delay = leader_monitor_.take_max_election_delay()) schedule_election(*max_delay);
  if (runtime_.get_time() >= heartbeat_deadline_)
    schedule_election(runtime_.options.election_timeout * timeouts::max_election_delay);
  if (is_waiting_for_vote_syncs()) {
    deadline_ += elapsed_time;
    if (is_election_young()) claim_resume_time_ += elapsed_time;
  }
  if (consensus_.is_leader()) {
    acknowledge_leader();
  } else if (runtime_.get_time() >= deadline_) {
    start_pre_vote();
  } else if (runtime_.get_time() >= next_request_time_) {
    send_requests();
  }
}

void Election::start_pre_vote() {
  postpone_election();
  if (!can_stand()) return;
  recovery_.skip_discarded_terms();
  pre_vote_term_ = consensus_.get_term() + 1;
  claim_resume_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval / 2;
  pre_voters_ = to_replica_set(runtime_.get_self());
  unconfirmed_pre_voters_ = 0;
  if (consensus_.has_quorum(pre_voters_, get_self_if_unconfirmed())) return start_election();
  send_requests();
}

void Election::send_requests() {
  next_request_time_ = runtime_.get_time() + runtime_.options.heartbeat_interval;
  if (pre_vote_term_ != 0) {
    pre_vote_term_ = std::max(pre_vote_term_, consensus_.get_term() + 1);
    for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
      if (consensus_.is_voter(replica.id) && replica.id != runtime_.get_self())
        messenger_.send_message(replica.id,
                                PreVoteRequest{pre_vote_term_, consensus_.get_last_checkpoint().id});
    }
  } else if (is_collecting_votes()) {
    for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
      if (consensus_.is_voter(replica.id) && !contains_replica(voters_, replica.id))
        send_vote_request(replica.id);
    }
  }
}

EntryId Election::get_candidate_checkpoint() const {
  return runtime_.get_time() < candidate_expiry_time_ ? candidate_checkpoint_ : EntryId{};
}

void Election::handle_message(const Cause& cause, const PreVoteRequest& message) {
  if (message.checkpoint >= get_candidate_checkpoint()) {
    candidate_checkpoint_ = message.checkpoint;
    candidate_expiry_time_ =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::candidate_claim_lifetime;
  }
  const bool is_open = is_open_to_candidate(cause.sender);
  if (is_open) yield_learner_log(message.checkpoint);
  const EntryId own_checkpoint = consensus_.get_last_checkpoint().id;
  const bool is_granted = is_open && message.term > consensus_.get_term() &&
                          consensus_.can_support_candidate(message.checkpoint) &&
                          survey_.can_support_candidate(message.checkpoint);
  // Of two simultaneous pre-votes one yields, which avoids most split votes.
  if (is_granted && (message.checkpoint > own_checkpoint || cause.sender < runtime_.get_self()))
    pre_vote_term_ = 0;
  // The sender's vote request is about to arrive. Deferring only once keeps a bad replica from blocking this
  // one.
  if (is_granted && !std::exchange(has_deferred_election_, true)) {
    const Duration min_deadline = runtime_.get_time() + runtime_.options.heartbeat_interval * 2;
    deadline_ =
        std::max(deadline_, min_deadline + runtime_.draw_duration(runtime_.options.heartbeat_interval));
    heartbeat_deadline_ = std::max(heartbeat_deadline_, min_deadline);
  }
  // The leader seems gone and this replica has the better log, so it need not wait for its own timeout.
  if (is_open && message.checkpoint < own_checkpoint && pre_vote_term_ == 0 && failed_election_count_ == 0) {
    expedite_election(runtime_.draw_duration(runtime_.options.heartbeat_interval));
  }
  const PreVoteReply reply{message.term, is_granted, consensus_.get_term(), own_checkpoint};
  if (is_granted && consensus_.is_signer_unconfirmed())
    return messenger_.send_message(cause.sender, UnconfirmedPreVote{reply});
  messenger_.send_message(cause.sender, reply);
}

void Election::handle_pre_vote(const Cause& cause, const PreVoteReply& message, bool is_unconfirmed) {
  if (pre_vote_term_ == 0 || message.requested_term != pre_vote_term_) return;
  peer_checkpoints_.at(cause.sender) = message.checkpoint;
  // A pre-vote that a majority grants needs no higher term, so the first refusals are ignored.
  if (!message.is_granted && runtime_.get_time() < claim_resume_time_) return;
  if (!message.is_granted) return observe_claimed_term(message.term, cause);
  pre_voters_ |= to_replica_set(cause.sender);
  unconfirmed_pre_voters_ &= ~to_replica_set(cause.sender);
  if (is_unconfirmed) unconfirmed_pre_voters_ |= to_replica_set(cause.sender);
  if (consensus_.has_quorum(pre_voters_, unconfirmed_pre_voters_ | get_self_if_unconfirmed()))
    start_election();
}

void Election::start_election() {
  if (!can_stand()) return;
  consensus_.start_election();
  spdlog::info("standing for election in term {}", consensus_.get_term());
  ++failed_election_count_;
  postpone_election();
  claim_resume_time_ = runtime_.get_time() + (deadline_ - runtime_.get_time()) / 3;
  unsent_ballot_ = {consensus_.get_term(), runtime_.get_self(), consensus_.get_last_checkpoint()};
  checkpoint_at_request_ = unsent_ballot_->checkpoint;
}

void Election::send_vote_request(ReplicaId voter) {
  VoteRequest request{election_.ballot, vote_proofs_.build_vote_evidence(peer_checkpoints_.at(voter))};
  if (!contains_replica(unconfirmed_voters_, runtime_.get_self()))
    return messenger_.send_message(voter, std::move(request));
  messenger_.send_message(voter, UnconfirmedVoteRequest{std::move(request)});
}

void Election::handle_request(const ReceivedRequest& request) {
  const auto& [cause, message, is_unconfirmed] = request;
  const Ballot& ballot = message.ballot;
  if (ballot.candidate != cause.sender) {
    throw_error(ErrorCode::permission_denied, "the ballot of term {} is for another replica", ballot.term);
  }
  if (!is_open_to_candidate(cause.sender)) {
    early_request_ = request;
    return;
  }
  if (message.evidence.certificate) certifier_.learn_certificate(*message.evidence.certificate, cause);
  const bool is_supported = consensus_.can_support_candidate(ballot.checkpoint.id) &&
                            vote_proofs_.verify_vote_evidence(ballot.checkpoint, message.evidence);
  const Term previous_term = consensus_.get_term();
  observe_claimed_term(ballot.term, cause, max_voter_term_step);
  // A correct candidate that is far ahead needs several steps, which observe_claimed_term limits.
  const bool has_moved_term = consensus_.get_term() != previous_term && consensus_.get_term() == ballot.term;
  const bool is_eligible = is_supported && ballot.term == consensus_.get_term() &&
                           survey_.can_support_candidate(ballot.checkpoint.id);
  const bool is_granting = is_eligible && consensus_.can_grant_vote(ballot.candidate, ballot.checkpoint.id);
  if ((has_moved_term || is_granting) &&
      ++unused_vote_counts_.at(ballot.candidate) % max_unused_vote_count == 0) {
    leader_monitor_.distrust_replica(ballot.candidate);
  }
  if (!is_eligible) return send_vote_reply(cause.sender, {});

  if (is_granting) {
    consensus_.grant_vote(ballot.candidate, ballot.checkpoint.id, cause);
    last_grant_ = {ballot.term, cause.stamp.incarnation};
    ++failed_election_count_;
    postpone_election();
  }
  if (is_unconfirmed && last_grant_ != std::pair(ballot.term, cause.stamp.incarnation)) return;
  if (consensus_.get_signer_state().vote == ballot.candidate) {
    unsent_ballot_ = ballot;
    is_candidate_unconfirmed_ = is_unconfirmed;
    checkpoint_at_request_ = consensus_.get_last_checkpoint();
  }
}

void Election::handle_early_request(ReplicaId successor) {
  const auto request = std::exchange(early_request_, std::nullopt);
  if (!request || request->cause.sender != successor ||
      request->message.ballot.term != consensus_.get_term() + 1) {
    return;
  }
  runtime_.environment.increment_counter("vote_request_overtook_handover");
  try {
    handle_request(*request);
  } catch (const Error& error) {
    messenger_.reject_message(request->cause, VoteRequest::name, error);
  }
}

void Election::send_vote_reply(ReplicaId candidate, std::optional<Signature> vote) {
  if (vote) clock_readings_.send_reading(candidate);
  const VoteReply reply{consensus_.get_term(), vote, consensus_.get_last_checkpoint().id,
                        runtime_.environment.get_wall_time()};
  if (!vote || (!is_candidate_unconfirmed_ && !consensus_.is_signer_unconfirmed()))
    return messenger_.send_message(candidate, reply);
  QualifiedVote qualified{reply, consensus_.is_signer_unconfirmed()};
  if (is_candidate_unconfirmed_) qualified.candidate_incarnation = last_grant_.second;
  messenger_.send_message(candidate, qualified);
}

Signature Election::sign_vote(const Ballot& ballot) {
  return signer_.sign_statement(consensus_.send_vote(ballot));
}

void Election::make_progress() {
  recovery_.skip_discarded_terms();
  if (!unsent_ballot_) return;
  const Ballot ballot = *unsent_ballot_;
  const bool is_own_ballot = ballot.candidate == runtime_.get_self();
  if (ballot.term != consensus_.get_term() || checkpoint_at_request_ != consensus_.get_last_checkpoint() ||
      (is_own_ballot && consensus_.get_role() != Role::candidate)) {
    unsent_ballot_.reset();
    return;
  }
  if (!consensus_.can_send_vote(ballot.candidate, ballot.checkpoint.id)) return;
  unsent_ballot_.reset();
  if (!is_own_ballot) return send_vote_reply(ballot.candidate, sign_vote(ballot));
  election_ = {ballot, {}};
  voters_ = 0;
  unconfirmed_voters_ = get_self_if_unconfirmed();
  add_vote({ballot.candidate, sign_vote(ballot)}, {});
  send_requests();
}

void Election::handle_message(const Cause& cause, const QualifiedVote& vote) {
  const VoteReply& message = vote.reply;
  if (!is_collecting_votes() || contains_replica(voters_, cause.sender)) return;
  if (message.term != election_.ballot.term) return observe_claimed_term(message.term, cause);
  if (!message.vote) {
    const bool has_other_checkpoint =
        std::exchange(peer_checkpoints_.at(cause.sender), message.checkpoint) != message.checkpoint;
    if (has_other_checkpoint) send_vote_request(cause.sender);
    return;
  }
  if (!consensus_.is_voter(cause.sender)) return;
  if (contains_replica(unconfirmed_voters_, runtime_.get_self()) &&
      vote.candidate_incarnation != consensus_.get_stamp().incarnation) {
    return;
  }
  signatures_.verify_replica_signature(election_.ballot.checkpoint, cause.sender,
                                       encode_vote_statement(runtime_.get_origin(), election_.ballot),
                                       *message.vote);
  leadership_.observe_clock(cause.sender, message.wall_time);
  if (vote.is_voter_unconfirmed) unconfirmed_voters_ |= to_replica_set(cause.sender);
  add_vote({cause.sender, *message.vote}, cause);
}

void Election::add_vote(const ReplicaSignature& vote, const Cause& cause) {
  election_.votes.push_back(vote);
  voters_ |= to_replica_set(vote.replica);
  if (!consensus_.has_quorum(voters_, unconfirmed_voters_)) return;
  acknowledge_leader();
  leadership_.start_term(election_, cause);
}

}  // namespace lemark
