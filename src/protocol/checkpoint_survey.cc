#include "protocol/checkpoint_survey.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/fan_out.h"
#include "runtime/timeouts.h"

namespace lemark {

template <typename Predicate>
ReplicaSet CheckpointSurvey::select_peers(Predicate matches) const {
  ReplicaSet peers = 0;
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    if (peers_[id].connection_generation && matches(id)) peers |= to_replica_set(id);
  }
  return peers;
}

// A reverted log may lack a promotion.
bool CheckpointSurvey::is_voter(ReplicaId id) const {
  return consensus_.is_voter(id) || contains_replica(configurations_.get_latest()->get_voters(), id);
}

bool CheckpointSurvey::is_connection_verified(ReplicaId peer) const {
  return peer == runtime_.get_self() ||
         (peers_.at(peer).is_verified &&
          peers_[peer].connection_generation == runtime_.environment.get_connection_generation(peer));
}

bool CheckpointSurvey::can_support_candidate(EntryId checkpoint) const {
  return std::ranges::none_of(claims_, [&](const auto& entry) { return checkpoint < entry.second.min_id; });
}

// A leader that was reverted with its memory continues its term, and so can pass a claim with other entries.
// A ReplayNotice has no root to compare, so only a log that was supported before the claim is exempt.
bool CheckpointSurvey::has_conflict(const Claim& claim) const {
  const Term term = consensus_.get_last_checkpoint().id.term;
  if (claim.checkpoint)
    return claim.checkpoint->id.term == term && consensus_.lacks_checkpoint(*claim.checkpoint);
  return claim.min_id.term == term &&
         claim.min_id > std::max(consensus_.get_signer_state().mark, consensus_.get_commit_id());
}

bool CheckpointSurvey::can_support_own_log() const {
  return can_support_candidate(consensus_.get_last_checkpoint().id) &&
         std::ranges::none_of(claims_, [this](const auto& entry) { return has_conflict(entry.second); });
}

bool CheckpointSurvey::is_replaying(ReplicaId id) const {
  const auto claim = claims_.find(id);
  return claim != claims_.end() && !claim->second.checkpoint;
}

bool CheckpointSurvey::can_support_leader() const {
  const SharedElection& election = log_.get_last_proposal().election;
  const ReplicaId leader = election ? election->ballot.candidate : runtime_.get_self();
  return (is_connection_verified(leader) || !configurations_.has_replica(leader)) && can_support_own_log();
}

ReplicaSet CheckpointSurvey::get_responders(uint64_t first_round) const {
  return select_peers([&](ReplicaId id) { return peers_[id].reply.round >= first_round; });
}

// The connections of an unconfirmed replica say nothing about the time before its start.
bool CheckpointSurvey::has_verified_quorum(ReplicaSet peers) const {
  peers &= select_peers([this](ReplicaId id) { return is_connection_verified(id); });
  return !consensus_.has_nonce() && consensus_.has_quorum(peers | to_replica_set(runtime_.get_self()));
}

void CheckpointSurvey::announce_replay() {
  const ReplayNotice notice{consensus_.get_signer_state().mark};
  if (notice.mark == EntryId{}) return;
  runtime_.environment.repeat_until_started(configurations_.get_latest(),
                                            encode_envelope({consensus_.get_stamp(), notice}).head,
                                            ReplayNotice::min_version);
}

// A quorum that has stayed connected takes no claim, so the restart of a leader delays no failover.
void CheckpointSurvey::handle_message(const Cause& cause, const ReplayNotice& message) {
  observe_connections();
  if (!is_voter(cause.sender) || (!is_replaying(cause.sender) && has_verified_quorum())) return;
  Peer& peer = peers_.at(cause.sender);
  const Duration now = runtime_.get_time();
  const Duration timeout = runtime_.options.election_timeout;
  if (!peer.max_replay_deadline) {
    peer.max_replay_deadline = now + timeout * timeouts::max_replay_duration;
    spdlog::info("{} is replaying its log through {}; no log that is behind it is supported meanwhile",
                 format_replica_name(cause.sender), format_transaction_id(message.mark));
  }
  if (now >= *peer.max_replay_deadline) return;
  claims_[cause.sender] = {
      std::nullopt, message.mark,
      std::min(now + timeout * timeouts::replay_notice_lifetime, *peer.max_replay_deadline)};
}

void CheckpointSurvey::handle_message(const Cause& cause, const CheckpointRequest& message) {
  // The requester may find a co-signature in it that it has forgotten.
  if (log_.get_certificate())
    messenger_.send_message(cause.sender, CertificateNotice{*log_.get_certificate()});
  observe_connections();
  messenger_.send_message(
      cause.sender,
      CheckpointReply{message.round, consensus_.get_last_checkpoint(), consensus_.get_signer_state().mark,
                      peers_.at(cause.sender).is_verified_by_quorum && can_support_own_log()});
  send_requests();
}

void CheckpointSurvey::handle_message(const Cause& cause, const CheckpointReply& message) {
  observe_connections();
  Peer& peer = peers_.at(cause.sender);
  if (message.round > round_ || message.round < std::max(peer.reply.round, peer.first_round)) return;
  peer.reply = message;
  if (!peer.is_verified && !peer.deadline)
    peer.deadline = runtime_.get_time() + runtime_.options.election_timeout * timeouts::checkpoint_survey;
  if (is_replaying(cause.sender)) {
    claims_[cause.sender].checkpoint = message.checkpoint;
    claims_[cause.sender].min_id = std::max(message.checkpoint.id, message.mark);
    peer.has_claimed = true;
  }
  if (!has_verified_quorum()) record_claim(cause.sender);
  verify_connections();
}

// Such a reply has no mark, so it is too low until its sender has replayed its log. Without a leader, nothing
// else extends that log.
void CheckpointSurvey::handle_pre_vote_reply(const Cause& cause, const PreVoteReply& message) {
  const bool is_repeated =
      std::exchange(peers_.at(cause.sender).pre_vote_checkpoint, message.checkpoint) == message.checkpoint;
  if (is_repeated || leader_monitor_.get_leader() != no_replica)
    handle_message(cause, CheckpointReply{.round = round_, .mark = message.checkpoint});
}

// A peer gets no further claim until there is a verified quorum, so a false one causes one delay.
void CheckpointSurvey::record_claim(ReplicaId id) {
  Peer& peer = peers_[id];
  if (!is_voter(id) || is_replaying(id) || peer.reply.mark == EntryId{} ||
      std::exchange(peer.has_claimed, true))
    return;
  claims_[id] = {peer.reply.checkpoint, std::max(peer.reply.checkpoint.id, peer.reply.mark),
                 runtime_.get_time() + runtime_.options.election_timeout * timeouts::checkpoint_survey};
}

void CheckpointSurvey::observe_connections() {
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    Peer& peer = peers_[id];
    if (id == runtime_.get_self() || !configurations_.has_replica(id)) {
      peer = {};
      continue;
    }
    const uint64_t generation = runtime_.environment.get_connection_generation(id);
    if (std::exchange(peer.connection_generation, generation) == generation) continue;
    // A running deadline stays, or a link that keeps breaking would never be used.
    peer.first_round = ++round_;
    peer.is_verified = peer.is_verified_by_quorum = false;
  }
}

void CheckpointSurvey::verify_connections() {
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    Peer& peer = peers_[id];
    if (!peer.connection_generation || peer.is_verified) continue;
    const ReplicaSet responders = get_responders(peer.first_round);
    peer.is_verified_by_quorum = has_verified_quorum(responders);
    if (!peer.is_verified_by_quorum) {
      const ReplicaSet silent_voters =
          select_peers([this](ReplicaId other) { return is_voter(other); }) & ~responders;
      const ReplicaSet verifiers = responders & select_peers([this](ReplicaId other) {
                                     return peers_[other].reply.is_requester_verified;
                                   });
      if (silent_voters != 0 && (has_verified_quorum() || !consensus_.has_quorum(verifiers))) {
        if (runtime_.get_time() < peer.deadline.value_or(Duration::max())) continue;
        runtime_.environment.increment_counter("checkpoint_survey_timed_out");
        spdlog::warn("counting {} although not every voter has reported its last checkpoint",
                     format_replica_name(id));
      }
      for (ReplicaId other = 0; other < max_replica_count; ++other) {
        if (contains_replica(responders, other)) record_claim(other);
      }
    }
    peer.is_verified = true;
    peer.deadline.reset();
  }
  for (ReplicaId id = 0; id < max_replica_count; ++id)
    status_.verified_generations[id] =
        peers_[id].is_verified ? peers_[id].connection_generation : std::nullopt;
  make_progress();
}

void CheckpointSurvey::send_requests() {
  if (select_peers([this](ReplicaId id) { return !peers_[id].is_verified || is_replaying(id); }) == 0) return;
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    Peer& peer = peers_[id];
    if (!peer.connection_generation || runtime_.get_time() < peer.next_request_time) continue;
    peer.next_request_time =
        runtime_.get_time() + runtime_.options.heartbeat_interval *
                                  get_fan_out_factor(configurations_.get_latest()->get_replica_set());
    const FormatVersion version = std::min(runtime_.environment.get_announced_version(id),
                                           runtime_.environment.get_announced_version(runtime_.get_self()));
    if (version != 0 && version < CheckpointRequest::min_version) {
      messenger_.send_message(id, PreVoteRequest{});
    } else {
      messenger_.send_message(id, CheckpointRequest{round_});
    }
  }
}

void CheckpointSurvey::handle_tick() {
  observe_connections();
  verify_connections();
  send_requests();
  std::erase_if(claims_, [this](const auto& entry) { return runtime_.get_time() >= entry.second.deadline; });
  if (!claims_.empty() || !has_verified_quorum()) return;
  for (Peer& peer : peers_) {
    peer.has_claimed = false;
    peer.max_replay_deadline.reset();
  }
}

}  // namespace lemark
