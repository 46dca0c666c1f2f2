#include "service/proposal_forwarder.h"

#include "api/proposal_forwarding.h"
#include "common/codec.h"
#include "liveness/input_monitor.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A message can be lost, or arrive during a handover.
constexpr int min_send_count = 3;

}  // namespace

bool ProposalForwarder::is_executable(const SignedProposal& signed_proposal) const {
  const ReplicaSet voters = signed_proposal.proposal.configuration.get_voters();
  return !consensus_.is_leader() && consensus_.is_voter(runtime_.get_self()) &&
         contains_replica(voters, runtime_.get_self()) && governance_.is_proposal_valid(signed_proposal);
}

// A bad learner can look ready to the followers only, so a promotion replaces at most one leader.
bool ProposalForwarder::may_leader_postpone_promotion(ReplicaSet voters) const {
  const ReplicaSet learners = voters & ~proposal_->state->configuration.get_voters();
  if (learners == 0) return false;
  if (proposal_->accused_leader != no_replica && proposal_->accused_leader != leader_monitor_.get_leader())
    return true;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (contains_replica(learners, replica) && storage_monitor_.is_backfilling(replica)) return true;
  }
  return (learners & ~backlog_monitor_.get_current_replicas()) != 0;
}

// A leader can make its followers lag, so that excuses its own demotion only for max_slow_link_duration.
bool ProposalForwarder::may_leader_postpone(ReplicaSet voters) const {
  if (voters == proposal_->state->configuration.get_voters()) return false;
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica) return true;
  const Duration max_duration = runtime_.options.election_timeout * timeouts::max_slow_link_duration;
  if (!contains_replica(voters, leader) && runtime_.get_time() - proposal_->start_time > max_duration)
    return false;
  return runtime_.status.replication.is_busy ||
         !contains_majority(backlog_monitor_.get_current_replicas() | to_replica_set(leader), voters);
}

void ProposalForwarder::submit_proposal(const SignedProposal& signed_proposal,
                                        const Callback<std::string>& callback) {
  governance_.submit_proposal(signed_proposal, [=, this](const Result<std::string>& result) {
    const auto* error = std::get_if<Error>(&result);
    if (error == nullptr || error->get_code() != ErrorCode::not_leader || !is_executable(signed_proposal))
      return callback(result);
    record_submission(signed_proposal);
    callback(Error(ErrorCode::not_leader,
                   fmt::format("r{} does not lead; {}", runtime_.get_self(), proposal_forwarding_notice)));
  });
}

void ProposalForwarder::record_submission(const SignedProposal& signed_proposal) {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  const SharedConfigurationState& state = ledger_.get_configuration_state();
  if (!proposal_ || proposal_->state != state) {
    timer_.reset_timer();
    proposal_ = {.state = state,
                 .start_time = now,
                 .next_send_time = now + election_timeout * timeouts::proposal_send_interval};
  }
  proposal_->expiry_time = now + election_timeout * timeouts::proposal_lifetime;
  const ReplicaSet voters = signed_proposal.proposal.configuration.get_voters();
  if (now < proposal_->next_send_time || may_leader_postpone(voters) || may_leader_postpone_promotion(voters))
    return;
  forward_proposal(signed_proposal);
}

void ProposalForwarder::forward_proposal(const SignedProposal& signed_proposal) {
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader == no_replica) return;
  if (std::exchange(proposal_->leader, leader) != leader) proposal_->send_count = 0;
  ++proposal_->send_count;
  const SharedBytes encoded(encode_fields(signed_proposal));
  // A copy must not queue behind the previous one on the slowest link that the protocol tolerates.
  const auto transfer_duration = static_cast<int>(encoded.size() / min_progress_bytes);
  proposal_->next_send_time =
      runtime_.get_time() +
      runtime_.options.election_timeout * (timeouts::proposal_send_interval + transfer_duration);
  runtime_.environment.increment_counter("proposal_forwarded");
  messenger_.send_message(leader, ForwardedProposal{encoded});
}

void ProposalForwarder::handle_message(const Cause& cause, const ForwardedProposal& message) {
  Duration& next_receive_time = next_receive_times_.at(cause.sender);
  if (!consensus_.is_leader() || contains_replica(verifying_peers_, cause.sender) ||
      runtime_.get_time() < next_receive_time)
    return;
  next_receive_time =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::min_proposal_receive_interval;
  verifying_peers_ |= to_replica_set(cause.sender);
  runtime_.submit_job(JobQueue::pool,
                      [this, peer = cause.sender, encoded = message.tail,
                       state = ledger_.get_configuration_state()]() -> Completion {
                        auto result = capture_error([&] {
                          auto signed_proposal = decode_value<SignedProposal>(encoded.get_view());
                          if (verify_suspended_freeze(state->configuration, signed_proposal) == nullptr)
                            validate_governance(*state, signed_proposal);
                          return signed_proposal;
                        });
                        return [this, peer, result = std::move(result)] {
                          verifying_peers_ &= ~to_replica_set(peer);
                          // A correct peer can send a proposal that has become outdated.
                          if (const auto* signed_proposal = std::get_if<SignedProposal>(&result))
                            governance_.submit_proposal(*signed_proposal,
                                                        [](const Result<std::string>& /*link*/) {});
                        };
                      });
}

void ProposalForwarder::handle_tick() {
  if (proposal_ && (consensus_.is_leader() || proposal_->state != ledger_.get_configuration_state() ||
                    runtime_.get_time() >= proposal_->expiry_time))
    proposal_.reset();
  const bool is_sent = proposal_ && proposal_->leader == leader_monitor_.get_leader();
  timer_.advance_timer(is_sent && !consensus_.is_recovering());
  if (is_sent && proposal_->send_count >= min_send_count &&
      timer_.get_duration() > runtime_.options.election_timeout * timeouts::proposal_complaint) {
    proposal_->accused_leader = proposal_->leader;
    leader_monitor_.send_complaint();
  }
}

}  // namespace lemark
