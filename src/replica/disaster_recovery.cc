#include "replica/disaster_recovery.h"

#include "common/codec.h"
#include "replica/configuration_keeper.h"
#include "replica/governance.h"

namespace lemark {
namespace {

const ConfigurationHistory& get_history(const ReplicaContext& context) {
  return *context.configuration_keeper->get_history();
}

}  // namespace

void load_latest_recovery(ReplicaContext& context) {
  const ConfigurationHistory& history = get_history(context);
  for (uint64_t number = history.get_latest().number; number-- > 0;) {
    if (const Checkpoint* resume = history.find_resume_checkpoint(number))
      return context.consensus.load_recovery(resume->id);
  }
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
