#include "replica/governance.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "receipt/weak_keys.h"
#include "replica/leadership.h"
#include "replica/proposer.h"
#include "replica/replicated_log.h"

namespace lemark {

Quorum get_ledger_quorum(const Ledger& ledger) {
  const ConfigurationState& state = *ledger.get_configuration_state();
  const ReplicaSet voters = state.configuration.get_voters();
  return {voters, state.pending ? state.pending->next_configuration.get_voters() : voters};
}

// Transfers wait for the change, so it begins only if it can finish at once.
void Governance::check_readiness(const Configuration& next) const {
  const Consensus& consensus = context_.consensus;
  const ReplicaSet ready_replicas =
      context_.leadership->get_caught_up_followers() | to_replica_set(context_.get_self());
  for (const ReplicaRecord& replica : next.replicas) {
    if (!replica.is_voter || consensus.is_voter(replica.id)) continue;
    if (!contains_replica(ready_replicas, replica.id)) {
      throw_error(ErrorCode::overloaded,
                  "learner r{} has not caught up; check that it runs with a current history", replica.id);
    }
    // Otherwise a series of replacements could remove every copy of old entries. If every voter lacks some
    // too, they may be lost, and waiting would block every replacement.
    if (context_.leadership->is_backfilling(replica.id) && context_.leadership->has_whole_history()) {
      throw_error(ErrorCode::overloaded, "learner r{} is still backfilling old entries", replica.id);
    }
  }
  if (next.get_voters() != consensus.get_quorum().voters &&
      !contains_majority(ready_replicas, next.get_voters())) {
    throw_error(ErrorCode::overloaded, "no majority of the voters of configuration {} has caught up",
                next.number);
  }
}

void Governance::submit_proposal(const SignedProposal& signed_proposal, Callback<std::string> callback) {
  const Configuration& next = signed_proposal.proposal.configuration;
  try {
    if (!context_.consensus.is_leader() || !context_.consensus.is_voter(context_.get_self()) ||
        context_.leadership->get_successor() != no_replica) {
      throw_error(ErrorCode::not_leader, "r{} does not lead", context_.get_self());
    }
    const SharedConfigurationState& state = context_.ledger.get_configuration_state();
    if (request_ || state->pending || state != context_.ledger.get_committed_configuration_state()) {
      throw_error(ErrorCode::overloaded, "an earlier configuration change has not committed");
    }
    if (const Configuration* existing = state->history.find_configuration(next.number);
        next.number > 0 && existing != nullptr && *existing == next) {
      return callback(std::string(state->history.get_link(next.number)));
    }
    validate_governance(*state, signed_proposal);
    reject_weak_keys(next, state->configuration);
    check_readiness(next);
  } catch (const Error& error) {
    return callback(error);
  }
  spdlog::info("beginning the change to configuration {}", next.number);
  context_.proposer->append_control_entry({EntryKind::governance, encode_fields(signed_proposal)});
  context_.environment.increment_counter("configuration_change_begun");
  request_ = {next, std::move(callback)};
}

void Governance::append_configuration_entry(const PendingChange& pending) {
  ReceiptRange range{.first_index = pending.index, .certificate = context_.log->get_certificate()};
  range.leaves.append_encoded(pending.leaf);
  range.range_proof = build_range_proof(context_.ledger.get_tree().get_node_reader(), pending.index, 1,
                                        range.certificate->checkpoint.get_tree_size());
  const std::string link = format_receipt(*context_.ledger.get_configuration(), range, pending.index);
  context_.environment.increment_counter(parse_leaf(pending.leaf).id.term == context_.consensus.get_term()
                                             ? "configuration_change_finished"
                                             : "configuration_change_finished_by_later_leader");
  context_.proposer->append_control_entry({EntryKind::configuration, to_bytes(to_byte_view(link))});
}

void Governance::answer_request() {
  const ConfigurationHistory& history = context_.ledger.get_committed_configuration_state()->history;
  const uint64_t number = request_->configuration.number;
  const Configuration* committed = history.find_configuration(number);
  if (committed != nullptr && *committed == request_->configuration) {
    std::exchange(request_, std::nullopt)->callback(std::string(history.get_link(number)));
  } else if (committed != nullptr || !context_.consensus.is_leader()) {
    std::exchange(request_, std::nullopt)
        ->callback(Error(ErrorCode::not_leader, "the leader changed; the proposal may still commit"));
  }
}

void Governance::hand_over_if_demoted() {
  if (context_.consensus.is_eligible_to_lead() || context_.leadership->get_successor() != no_replica) return;
  // Without a responsive successor, this is tried again after the next event.
  context_.leadership->transfer_leadership(no_replica, [](const Result<ReplicaId>& /*result*/) {});
}

void Governance::make_progress() {
  if (request_) answer_request();
  if (!context_.consensus.is_leader()) return;
  const SharedConfigurationState& state = context_.ledger.get_configuration_state();
  if (state->pending && state == context_.ledger.get_committed_configuration_state())
    append_configuration_entry(*state->pending);
  hand_over_if_demoted();
}

}  // namespace lemark
