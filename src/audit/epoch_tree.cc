#include "audit/epoch_tree.h"

#include <algorithm>

#include "common/codec.h"

namespace lemark {

bool Epoch::keeps_entry(const Epoch& signer, EntryId id) const {
  const size_t count = signer.recoveries.size();
  return signer.is_ancestor_of(*this) &&
         (count == recoveries.size() || !is_discarded(id, recoveries[count].resume_id));
}

LogIndex Epoch::get_last_shared_index(const Epoch& other) const {
  const size_t common_count = count_common_recoveries(recoveries, other.recoveries);
  LogIndex index = UINT64_MAX;
  for (const Epoch* epoch : {this, &other}) {
    if (common_count < epoch->recoveries.size())
      index = std::min(index, epoch->recoveries[common_count].resume_id.index);
  }
  return index;
}

std::partial_ordering compare_ledger_times(const Epoch& first, const Epoch& second) {
  if (!first.last_ledger_time || !second.last_ledger_time) return std::partial_ordering::unordered;
  return *first.last_ledger_time <=> *second.last_ledger_time;
}

std::partial_ordering compare_epochs(const Epoch& first, const Epoch& second) {
  const std::partial_ordering order = compare_epochs(first.recoveries, second.recoveries);
  return order == std::partial_ordering::unordered ? compare_ledger_times(first, second) : order;
}

std::optional<SignedProposal> find_recovery_proposal(const Frame& frame) {
  for (const ControlEntry& entry : frame.control_entries) {
    if (entry.kind != EntryKind::governance) continue;
    auto result = capture_error([&] { return decode_value<SignedProposal>(entry.body); });
    auto* decoded = std::get_if<SignedProposal>(&result);
    if (decoded != nullptr && decoded->proposal.find_resume_checkpoint() != nullptr)
      return std::move(*decoded);
  }
  return std::nullopt;
}

Epoch& EpochTree::insert_history(const ConfigurationHistory& history) {
  std::vector<Recovery> recoveries = list_recoveries(history);
  const auto epoch = std::ranges::find(epochs_, recoveries, &Epoch::recoveries);
  if (epoch == epochs_.end()) return epochs_.emplace_back(Epoch{std::move(recoveries), history});
  const Configuration& latest = epoch->history.get_latest();
  if (history.get_latest().number > latest.number && *history.find_configuration(latest.number) == latest)
    epoch->history = history;
  return *epoch;
}

Epoch& EpochTree::add_history(const ConfigurationHistory& history) {
  for (const Recovery& recovery : list_recoveries(history))
    insert_history(history.copy_prefix(recovery.configuration_number - 1));
  Epoch& epoch = insert_history(history);
  attach_pending_links();
  return epoch;
}

bool EpochTree::try_attach_link(const std::string& link) {
  const uint64_t number = parse_link_configuration(link).number;
  for (const Epoch& epoch : epochs_) {
    if (number == 0 || number - 1 > epoch.history.get_latest().number) continue;
    ConfigurationHistory history = epoch.history.copy_prefix(number - 1);
    if (!describe_failure([&] { history.append_link(link, /*accepts_drill=*/true); }).empty()) continue;
    insert_history(history);
    return true;
  }
  return false;
}

void EpochTree::attach_pending_links() {
  while (std::erase_if(pending_links_, [this](const std::string& link) { return try_attach_link(link); }) >
         0) {
  }
}

void EpochTree::add_links(const Frame& frame) {
  const auto add_link = [this](std::string link) {
    if (!describe_failure([&] { parse_link_configuration(link); }).empty() ||
        std::ranges::count(pending_links_, link) > 0)
      return;
    if (try_attach_link(link)) return attach_pending_links();
    pending_links_.push_back(std::move(link));
  };
  if (const auto recovery = find_recovery_proposal(frame)) add_link(format_recovery_link(*recovery));
  for (const ControlEntry& entry : frame.control_entries) {
    if (entry.kind == EntryKind::configuration) add_link(std::string(to_string_view(entry.body)));
  }
}

const Epoch* EpochTree::find_certifying_epoch(const CommitCertificate& certificate) const {
  const Checkpoint& checkpoint = certificate.checkpoint;
  const Epoch* found = nullptr;
  for (const Epoch& epoch : epochs_) {
    const Configuration* configuration = epoch.history.find_configuration(checkpoint.configuration_number);
    if (configuration == nullptr) continue;
    if (!epoch.recoveries.empty() && (configuration->number < epoch.recoveries.back().configuration_number ||
                                      checkpoint.id.term < epoch.recoveries.back().first_term))
      continue;
    // Two epochs have the same keys only if a recovery was prepared twice for the same replicas.
    if ((found == nullptr || std::is_gt(compare_epochs(epoch, *found))) &&
        describe_failure([&] { verify_commit_certificate(*configuration, certificate); }).empty())
      found = &epoch;
  }
  return found;
}

const Epoch* EpochTree::find_signing_epoch(const CommitCertificate& certificate) const {
  if (const Epoch* epoch = find_certifying_epoch(certificate)) return epoch;
  for (const Epoch& epoch : epochs_) {
    const Configuration& latest = epoch.history.get_latest();
    if (certificate.checkpoint.configuration_number <= latest.number) continue;
    const std::string text = format_checkpoint_text(latest.origin, certificate.checkpoint);
    const auto is_valid = [&](const ReplicaSignature& signature) {
      return describe_failure([&] { verify_replica_signatures(latest, to_byte_view(text), {signature}); })
          .empty();
    };
    if (std::ranges::any_of(certificate.signatures, is_valid)) return &epoch;
  }
  return nullptr;
}

const Epoch* EpochTree::find_epoch(const Recovery& last_recovery) const {
  const auto found = std::ranges::find_if(epochs_, [&](const Epoch& epoch) {
    return !epoch.recoveries.empty() && epoch.recoveries.back() == last_recovery;
  });
  return found == epochs_.end() ? nullptr : &*found;
}

const Epoch* EpochTree::find_epoch(const ConfigurationHistory& history) const {
  const auto found = std::ranges::find(epochs_, list_recoveries(history), &Epoch::recoveries);
  return found == epochs_.end() ? nullptr : &*found;
}

bool EpochTree::is_eligible(const Epoch& epoch) const {
  return epoch.history.get_latest().origin == known_epoch_->history.get_latest().origin ||
         epoch.is_ancestor_of(*known_epoch_);
}

std::vector<const Epoch*> EpochTree::list_eligible_epochs() const {
  std::vector<const Epoch*> epochs;
  for (const Epoch& epoch : epochs_) {
    if (is_eligible(epoch)) epochs.push_back(&epoch);
  }
  return epochs;
}

std::set<PublicKey> EpochTree::list_replica_keys() const {
  std::set<PublicKey> keys;
  for (const Epoch& epoch : epochs_) {
    for (const Configuration* configuration : epoch.history.list_configurations()) {
      for (const ReplicaRecord& replica : configuration->replicas) keys.insert(replica.public_key);
    }
  }
  return keys;
}

}  // namespace lemark
