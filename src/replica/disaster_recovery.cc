#include "replica/disaster_recovery.h"

#include "common/codec.h"
#include "receipt/recovery.h"
#include "replica/configuration_keeper.h"
#include "replica/governance.h"

namespace lemark {
namespace {

const ConfigurationHistory& get_history(const ReplicaContext& context) {
  return *context.configuration_keeper->get_history();
}

}  // namespace

void load_latest_recovery(ReplicaContext& context) {
  const std::vector<Recovery> recoveries = list_recoveries(get_history(context));
  if (!recoveries.empty()) context.consensus.load_recovery(recoveries.back().resume_id);
}

void skip_discarded_terms(ReplicaContext& context) {
  Consensus& consensus = context.consensus;
  if (consensus.get_commit_id().index >= consensus.get_resume_index() || consensus.is_recovering()) return;
  // A later checkpoint shows that the new replicas have had a leader.
  if (consensus.get_last_checkpoint().id.index != consensus.get_resume_index()) return;
  const Term base_term = list_recoveries(get_history(context)).back().get_base_term();
  if (consensus.get_term() < base_term) consensus.observe_term(base_term, {});
}

void reject_discarded_frame(const ReplicaContext& context, const Frame& frame) {
  const Checkpoint& last_checkpoint = context.consensus.get_last_checkpoint();
  const Checkpoint* resume =
      get_history(context).find_resume_checkpoint(last_checkpoint.configuration_number);
  if (resume == nullptr || frame.header.get_last_id().index < resume->id.index) return;
  if (frame.proposal && frame.proposal->checkpoint == *resume) return;
  if (last_checkpoint == *resume && frame.control_entries.size() == 2 &&
      frame.control_entries.back().body == find_recovery_entry(context)->body) {
    return;
  }
  throw_error(ErrorCode::invalid_argument,
              "the frame at index {} was discarded by the disaster recovery that resumed from {}",
              frame.header.first_index, format_transaction_id(resume->id));
}

std::optional<Error> find_revoked_index_error(const ReplicaContext& context, LogIndex min_commit_index) {
  const LogIndex commit_index = context.consensus.get_commit_id().index;
  if (min_commit_index <= commit_index || context.consensus.get_resume_index() == 0) return std::nullopt;
  const LogIndex certified_index = list_recoveries(get_history(context)).back().certified_index;
  return Error(ErrorCode::invalid_argument,
               fmt::format("min_commit_index {0} is above the commit index {1}. If it predates the disaster "
                           "recovery, entries {2} to {0} are revoked: continue with index {3}",
                           min_commit_index, commit_index, certified_index + 1, certified_index));
}

Quorum get_checkpoint_quorum(const ReplicaContext& context, const Checkpoint& checkpoint) {
  if (!get_history(context).is_resume_checkpoint(checkpoint)) return get_ledger_quorum(context.ledger);
  const ReplicaSet voters = get_history(context).get_electing_configuration(checkpoint).get_voters();
  return {voters, voters};
}

std::optional<ControlEntry> find_recovery_entry(const ReplicaContext& context) {
  const Checkpoint& checkpoint = context.consensus.get_last_checkpoint();
  if (!get_history(context).is_resume_checkpoint(checkpoint)) return std::nullopt;
  const std::string_view link = get_history(context).get_link(checkpoint.configuration_number + 1);
  return ControlEntry{EntryKind::governance, encode_fields(parse_recovery_link(link))};
}

}  // namespace lemark
