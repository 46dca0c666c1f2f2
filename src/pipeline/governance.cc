#include "pipeline/governance.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "receipt/frozen_keys.h"
#include "receipt/recovery.h"
#include "receipt/shortcut.h"
#include "receipt/weak_keys.h"

namespace lemark {
namespace {

// With the other records, the link then fits the 8 MiB that a client of release 1.3.0 receives.
constexpr size_t max_member_list_bytes = size_t{4} << 20;
constexpr size_t max_proposal_bytes = max_regular_frame_bytes - (size_t{64} << 10);

// A ledger whose members already exceed their limit can still be governed.
void validate_proposal_size(const Configuration& current, const SignedProposal& signed_proposal) {
  const size_t proposal_bytes = encode_fields(signed_proposal).size();
  if (proposal_bytes <= max_member_list_bytes) return;
  if (proposal_bytes > max_proposal_bytes) {
    throw_error(ErrorCode::invalid_argument, "the signed proposal has {} bytes, and the limit is {}",
                proposal_bytes, max_proposal_bytes);
  }
  const size_t member_bytes = encode_fields(signed_proposal.proposal.configuration.members).size();
  if (member_bytes > max_member_list_bytes && member_bytes > encode_fields(current.members).size()) {
    throw_error(ErrorCode::invalid_argument,
                "the members and their debit caps would take {} bytes, and the limit is {}; add fewer "
                "members or currencies",
                member_bytes, max_member_list_bytes);
  }
}

// Release 1.2.0 answers `expired` while ledger time is ahead, but none of its replicas runs after a recovery
// with a first_term. A reset below version 4 revives no transfer that is dated before its own time.
bool follows_recovery_of_this_release(const ConfigurationHistory& history, const TimeReset& reset) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  return !recoveries.empty() && recoveries.back().first_term &&
         reset.time / 1000 >= recoveries.back().first_term->get_number();
}

}  // namespace

// Transfers wait for the change, so it begins only if it can finish at once. The limit of the lag exceeds
// every usable round trip, and equals that from which a follower reports a lag.
void Governance::check_readiness(const Configuration& next) const {
  const ReplicaSet ready_replicas = leadership_.get_caught_up_followers(runtime_.options.election_timeout) |
                                    to_replica_set(runtime_.get_self());
  for (const ReplicaRecord& replica : next.replicas) {
    if (!replica.is_voter || consensus_.is_voter(replica.id)) continue;
    if (!contains_replica(ready_replicas, replica.id)) {
      throw_error(ErrorCode::overloaded,
                  "learner r{} has not caught up; check that it runs with a current history", replica.id);
    }
    // Otherwise a series of replacements could remove every copy of old entries. If every voter lacks some
    // too, they may be lost, and waiting would block every replacement.
    if (leadership_.is_backfilling(replica.id) && leadership_.has_whole_history()) {
      throw_error(ErrorCode::overloaded, "learner r{} is still backfilling old entries", replica.id);
    }
  }
  if (next.get_voters() != consensus_.get_quorum().voters &&
      !contains_majority(ready_replicas, next.get_voters())) {
    throw_error(ErrorCode::overloaded, "no majority of the voters of configuration {} has caught up",
                next.number);
  }
}

void Governance::validate_change(const SignedProposal& signed_proposal) const {
  const ConfigurationState& state = *ledger_.get_configuration_state();
  validate_proposal_size(state.configuration, signed_proposal);
  validate_governance(state, signed_proposal);
  if (const auto* reset = std::get_if<TimeReset>(&signed_proposal.proposal.recovery);
      reset != nullptr && ledger_.get_time_state().confirmed_time == 0 &&
      !follows_recovery_of_this_release(state.history, *reset)) {
    throw_error(
        ErrorCode::invalid_argument,
        "a reset of ledger time needs format version 4, which is not activated while that time is ahead; "
        "reset it under release 1.2.0, and upgrade afterwards, or after a disaster recovery, to a time that "
        "follows it");
  }
  reject_weak_keys(signed_proposal.proposal.configuration, state.configuration);
  reject_frozen_keys(state.history, signed_proposal.proposal.configuration);
  for (const std::string_view member :
       list_resumed_members(state.configuration, signed_proposal.proposal.configuration)) {
    if (const size_t count = ledger_.count_open_payments(member); count > 0) {
      throw_error(ErrorCode::overloaded, "{} is resumed only once its {} open payments are rejected; retry",
                  member, count);
    }
  }
}

bool Governance::is_proposal_valid(const SignedProposal& signed_proposal) const {
  const SharedConfigurationState& state = ledger_.get_configuration_state();
  if (state->pending || state != ledger_.get_committed_configuration_state()) return false;
  try {
    if (const MemberRecord* member = verify_suspended_freeze(state->configuration, signed_proposal))
      return !state->has_frozen_key(member->public_key);
    validate_change(signed_proposal);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void Governance::submit_proposal(const SignedProposal& signed_proposal, Callback<std::string> callback) {
  const Configuration& next = signed_proposal.proposal.configuration;
  try {
    // No link proves this freeze, so its client needs the word of a second replica.
    const ConfigurationState& committed = *ledger_.get_committed_configuration_state();
    if (const MemberRecord* member = verify_suspended_freeze(committed.configuration, signed_proposal);
        member != nullptr && committed.has_frozen_key(member->public_key))
      return callback(std::string());
    if (!consensus_.is_leader() || !consensus_.is_voter(runtime_.get_self()) ||
        leadership_.get_successor() != no_replica) {
      throw_error(ErrorCode::not_leader, "r{} does not lead", runtime_.get_self());
    }
    const SharedConfigurationState& state = ledger_.get_configuration_state();
    if (request_ || state->pending || state != ledger_.get_committed_configuration_state()) {
      throw_error(ErrorCode::overloaded, "an earlier configuration change has not committed");
    }
    if (has_executed(state->history, signed_proposal.proposal)) {
      return callback(std::string(state->history.get_link(next.number)));
    }
    if (const MemberRecord* member = verify_suspended_freeze(state->configuration, signed_proposal))
      return record_frozen_key(*member, signed_proposal, callback);
    validate_change(signed_proposal);
    check_readiness(next);
  } catch (const Error& error) {
    return callback(error);
  }
  spdlog::info("beginning the change to configuration {}", next.number);
  proposer_.append_control_entry({EntryKind::governance, encode_fields(signed_proposal)});
  runtime_.environment.increment_counter("configuration_change_begun");
  request_ = {signed_proposal.proposal, std::move(callback)};
}

void Governance::record_frozen_key(const MemberRecord& member, const SignedProposal& signed_proposal,
                                   const Callback<std::string>& callback) {
  if (ledger_.get_configuration_state()->has_frozen_key(member.public_key)) return callback(std::string());
  spdlog::info("recording the frozen key of {}", member.name);
  request_ = {signed_proposal.proposal, callback, member.public_key};
  proposer_.append_control_entry({EntryKind::governance, encode_fields(signed_proposal)});
}

void Governance::append_configuration_entry(const PendingChange& pending) {
  ReceiptRange range{.first_index = pending.index, .certificate = log_.get_certificate()};
  range.leaves.append_encoded(pending.leaf);
  range.range_proof = build_range_proof(ledger_.get_tree().get_node_reader(), pending.index, 1,
                                        range.certificate->checkpoint.get_tree_size());
  const std::string link = format_receipt(*ledger_.get_configuration(), range, pending.index);
  runtime_.environment.increment_counter(parse_leaf(pending.leaf).id.term == consensus_.get_term()
                                             ? "configuration_change_finished"
                                             : "configuration_change_finished_by_later_leader");
  proposer_.append_control_entry({EntryKind::configuration, to_bytes(to_byte_view(link))});
}

void Governance::answer_request() {
  const ConfigurationState& state = *ledger_.get_committed_configuration_state();
  const ConfigurationHistory& history = state.history;
  const uint64_t number = request_->proposal.configuration.number;
  if (request_->frozen_key && state.has_frozen_key(*request_->frozen_key)) {
    std::exchange(request_, std::nullopt)->callback(std::string());
  } else if (has_executed(history, request_->proposal)) {
    std::exchange(request_, std::nullopt)->callback(std::string(history.get_link(number)));
  } else if (history.find_configuration(number) != nullptr || !consensus_.is_leader()) {
    std::exchange(request_, std::nullopt)
        ->callback(Error(ErrorCode::not_leader, "the leader changed; the proposal may still commit"));
  }
}

void Governance::hand_over_if_demoted() {
  if (consensus_.is_eligible_to_lead() || leadership_.get_successor() != no_replica) return;
  // Without a responsive successor, this is tried again after the next event.
  leadership_.hand_over_leadership(no_replica, [](const Result<ReplicaId>& /*result*/) {});
}

void Governance::make_progress() {
  if (request_) answer_request();
  if (!consensus_.is_leader()) return;
  const SharedConfigurationState& state = ledger_.get_configuration_state();
  if (state->pending && state == ledger_.get_committed_configuration_state())
    append_configuration_entry(*state->pending);
  hand_over_if_demoted();
}

}  // namespace lemark
