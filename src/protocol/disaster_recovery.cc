#include "protocol/disaster_recovery.h"

#include "common/codec.h"
#include "protocol/ledger_quorum.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

bool starts_drill(const ControlEntry& entry) {
  return entry.kind == EntryKind::governance &&
         decode_value<SignedProposal>(entry.body).proposal.starts_drill();
}

}  // namespace

const ConfigurationHistory& DisasterRecovery::get_configurations() const {
  return *configurations_.get_configurations();
}

void DisasterRecovery::load_latest_recovery() {
  std::vector<Recovery> recoveries = list_recoveries(get_configurations());
  if (recoveries.empty()) return;
  consensus_.load_recovery(recoveries.back().resume_id);
  for (; !recoveries.empty(); recoveries.pop_back()) {
    const EntryId id = recoveries.back().resume_id;
    const EntryId later_id = consensus_.get_resume_ids().back();
    if (id.term < later_id.term && id.index < later_id.index) consensus_.load_earlier_recovery(id);
  }
  if (consensus_.get_resume_ids().back().index > 0) consensus_.load_earlier_recovery({});
}

void DisasterRecovery::skip_discarded_terms() {
  if (consensus_.get_commit_id().index >= consensus_.get_resume_index() || consensus_.is_recovering()) return;
  // A later checkpoint shows that the new replicas have had a leader.
  if (consensus_.get_last_checkpoint().id.index != consensus_.get_resume_index()) return;
  const Term base_term = list_recoveries(get_configurations()).back().get_base_term();
  if (consensus_.get_term() < base_term) consensus_.observe_term(base_term, {});
}

void DisasterRecovery::reject_discarded_frame(const Frame& frame) const {
  const Checkpoint& last_checkpoint = consensus_.get_last_checkpoint();
  const Checkpoint* resume =
      get_configurations().find_resume_checkpoint(last_checkpoint.configuration_number);
  // Governors sign a drill while production runs, so its proposal must not be able to end production's epoch.
  if ((resume == nullptr || last_checkpoint != *resume) &&
      std::ranges::any_of(frame.control_entries, starts_drill))
    throw_error(ErrorCode::invalid_argument, "the frame at index {} starts a drill",
                frame.header.first_index);
  if (resume == nullptr || frame.header.get_last_id().index < resume->id.index) return;
  if (frame.proposal && frame.proposal->checkpoint == *resume) return;
  if (last_checkpoint == *resume && frame.control_entries.size() == 2 &&
      frame.control_entries.back().body == find_recovery_entry()->body) {
    return;
  }
  throw_error(ErrorCode::invalid_argument,
              "the frame at index {} was discarded by the disaster recovery that resumed from {}",
              frame.header.first_index, format_transaction_id(resume->id));
}

std::optional<Error> DisasterRecovery::find_revoked_index_error(LogIndex min_commit_index) const {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (min_commit_index <= commit_index || consensus_.get_resume_index() == 0) return std::nullopt;
  const LogIndex certified_index = list_recoveries(get_configurations()).back().certified_index;
  return Error(ErrorCode::invalid_argument,
               fmt::format("min_commit_index {0} is above the commit index {1}. If it predates the disaster "
                           "recovery, entries {2} to {0} are revoked: continue with index {3}",
                           min_commit_index, commit_index, certified_index + 1, certified_index));
}

Quorum DisasterRecovery::get_checkpoint_quorum(const Checkpoint& checkpoint) const {
  if (!get_configurations().is_resume_checkpoint(checkpoint)) return get_ledger_quorum(ledger_);
  const ReplicaSet voters = get_configurations().get_electing_configuration(checkpoint).get_voters();
  return {voters, voters};
}

std::optional<ControlEntry> DisasterRecovery::find_recovery_entry() const {
  const Checkpoint& checkpoint = consensus_.get_last_checkpoint();
  if (!get_configurations().is_resume_checkpoint(checkpoint)) return std::nullopt;
  const std::string_view link = get_configurations().get_link(checkpoint.configuration_number + 1);
  return ControlEntry{EntryKind::governance, encode_fields(parse_recovery_link(link))};
}

}  // namespace lemark
