#include "tools/recovery/lost_configurations.h"

#include "receipt/frozen_keys.h"
#include "tools/audit/discarded_entries.h"

namespace lemark {
namespace {

// The configurations of one history, from the last one that it has in common with the other.
using Branch = std::vector<const Configuration*>;

Branch list_branch(const ConfigurationHistory& history, uint64_t first_number) {
  Branch branch = history.list_configurations();
  std::erase_if(branch, [&](const Configuration* entry) { return entry->number < first_number; });
  return branch;
}

template <typename Record>
bool has_key_on_branch(const Branch& branch, std::vector<Record> Configuration::*records,
                       const PublicKey& key) {
  return std::ranges::any_of(branch, [&](const Configuration* configuration) {
    return std::ranges::count(configuration->*records, key, &Record::public_key) > 0;
  });
}

// True if `records` has `key` somewhere on `branch`, but not at its end.
template <typename Record>
bool is_key_revoked(const Branch& branch, std::vector<Record> Configuration::*records, const PublicKey& key) {
  return !has_key_on_branch({branch.back()}, records, key) && has_key_on_branch(branch, records, key);
}

std::vector<PartyRecord> merge_parties(const Branch& kept, const Branch& lost,
                                       std::vector<PartyRecord> Configuration::*parties) {
  std::vector<PartyRecord> merged;
  for (const Configuration* configuration : {kept.back(), lost.back()}) {
    for (const PartyRecord& party : configuration->*parties) {
      const auto is_same_party = [&](const PartyRecord& other) {
        return other.name == party.name || other.public_key == party.public_key;
      };
      if (!is_key_revoked(kept, parties, party.public_key) &&
          !is_key_revoked(lost, parties, party.public_key) && std::ranges::none_of(merged, is_same_party))
        merged.push_back(party);
    }
  }
  return merged;
}

// Whether `salvaged` has its own recovery, above the last one of `known_configurations`. A recovery begins
// above the terms of the one that it discards.
bool has_later_recovery(const ConfigurationHistory& salvaged,
                        const ConfigurationHistory& known_configurations) {
  const std::vector<Recovery> kept = list_recoveries(salvaged);
  const std::vector<Recovery> known = list_recoveries(known_configurations);
  return count_common_recoveries(salvaged, known_configurations) < kept.size() && !known.empty() &&
         kept.back().get_base_term() > known.back().get_base_term();
}

void merge_member(const Branch& kept, const Branch& lost, bool is_kept_later, const MemberRecord& latest,
                  MemberRecord& member) {
  const MemberRecord salvaged = member;
  const auto count_lost_records = [&](const auto& is_counted) {
    return std::ranges::count_if(lost, [&](const Configuration* configuration) {
      const MemberRecord* record = configuration->find_member(member.name);
      return record != nullptr && is_counted(*record);
    });
  };
  if (count_lost_records([&](const MemberRecord& record) { return record == salvaged; }) > 0) member = latest;
  // Both have a new key. A recovery repeats only the last of several rotations, so the later branch's stays.
  if (!is_kept_later && !has_key_on_branch(lost, &Configuration::members, member.public_key) &&
      !has_key_on_branch(kept, &Configuration::members, latest.public_key))
    member.public_key = latest.public_key;
  if (is_key_revoked(lost, &Configuration::members, member.public_key)) member.public_key = latest.public_key;
  if (is_key_revoked(kept, &Configuration::members, member.public_key)) {
    member.public_key = is_key_revoked(lost, &Configuration::members, salvaged.public_key)
                            ? SigningKey::generate_key().get_public_key()
                            : salvaged.public_key;
  }
  // A suspension ends only with a new key, since the salvaged ledger may have frozen the old one.
  member.is_suspended |= salvaged.is_suspended && salvaged.public_key == member.public_key;
  member.is_suspended |=
      latest.is_suspended && count_lost_records(std::mem_fn(&MemberRecord::is_suspended)) < std::ssize(lost);
}

void merge_branches(const Branch& kept, const Branch& lost, bool is_kept_later, Configuration& next) {
  const Configuration& latest = *lost.back();
  next.rules_version = std::max(next.rules_version, latest.rules_version);
  for (const CurrencyRecord& currency : latest.currencies) {
    if (next.find_currency(currency.code) == nullptr) next.currencies.push_back(currency);
  }
  for (const MemberRecord& member : latest.members) {
    const auto record = std::ranges::find(next.members, member.name, &MemberRecord::name);
    if (record == next.members.end()) {
      next.members.push_back(member);
    } else {
      merge_member(kept, lost, is_kept_later, member, *record);
    }
  }
  for (const auto parties : {&Configuration::governors, &Configuration::auditors, &Configuration::operators,
                             &Configuration::validators})
    next.*parties = merge_parties(kept, lost, parties);
  if (next.governor_threshold == kept.front()->governor_threshold)
    next.governor_threshold = latest.governor_threshold;
  // Each history may have removed the other's last governors. The salvaged ones sign this proposal.
  if (next.governors.empty()) next.governors = kept.back()->governors;
  next.governor_threshold = std::min<uint32_t>(next.governor_threshold, next.governors.size());
}

}  // namespace

std::vector<const Configuration*> list_lost_configurations(const ConfigurationHistory& known_configurations,
                                                           const ConfigurationHistory& salvaged) {
  // The governors of a later recovery have decided what to keep of such a history.
  if (has_further_recoveries(salvaged, known_configurations)) return {};
  std::vector<const Configuration*> lost = known_configurations.list_configurations();
  lost.erase(lost.begin(), std::ranges::find_if(lost, [&](const Configuration* known) {
               const Configuration* kept = salvaged.find_configuration(known->number);
               return kept == nullptr || *kept != *known;
             }));
  return lost;
}

std::vector<std::string> list_unconfirmed_parties(const ConfigurationHistory& known_configurations,
                                                  const ConfigurationHistory& salvaged,
                                                  const Configuration& next) {
  std::vector<std::string> names;
  if (count_common_recoveries(known_configurations, salvaged) == list_recoveries(known_configurations).size())
    return names;
  const Branch known = known_configurations.list_configurations();
  const auto add_names = [&](auto records) {
    for (const auto& record : next.*records) {
      if (has_key_on_branch({&salvaged.get_latest()}, records, record.public_key) &&
          !has_key_on_branch(known, records, record.public_key))
        names.push_back(record.name);
    }
  };
  add_names(&Configuration::members);
  for (const auto parties : {&Configuration::governors, &Configuration::auditors, &Configuration::operators,
                             &Configuration::validators})
    add_names(parties);
  return names;
}

std::vector<std::string> list_key_conflicts(const ConfigurationHistory& known_configurations,
                                            const ConfigurationHistory& salvaged) {
  std::vector<std::string> names;
  if (list_lost_configurations(known_configurations, salvaged).empty()) return names;
  for (const MemberRecord& member : salvaged.get_latest().members) {
    const MemberRecord* known = known_configurations.get_latest().find_member(member.name);
    if (known != nullptr &&
        !has_key_on_branch(known_configurations.list_configurations(), &Configuration::members,
                           member.public_key) &&
        !has_key_on_branch(salvaged.list_configurations(), &Configuration::members, known->public_key))
      names.push_back(member.name);
  }
  return names;
}

Proposal repeat_lost_changes(const ConfigurationHistory& known_configurations,
                             const ConfigurationHistory& salvaged,
                             const std::optional<SignedProposal>& pending_proposal) {
  const Configuration& base = salvaged.get_latest();
  Proposal proposal = start_proposal(base);
  Configuration& next = proposal.configuration;
  std::vector<const Configuration*> lost = list_lost_configurations(known_configurations, salvaged);
  const Configuration* pending = pending_proposal ? &pending_proposal->proposal.configuration : nullptr;
  const bool is_pending_unknown = pending != nullptr && (lost.empty() || *lost.front() != *pending);
  if (is_pending_unknown) merge_branches({&base}, {&base, pending}, /*is_kept_later=*/false, next);
  if (!lost.empty()) {
    const uint64_t common_number = lost.front()->number - 1;
    Branch kept = list_branch(salvaged, common_number);
    if (is_pending_unknown) kept.push_back(pending);
    merge_branches(kept, list_branch(known_configurations, common_number),
                   has_later_recovery(salvaged, known_configurations), next);
  }
  if (is_pending_unknown) lost.push_back(pending);
  if (lost.empty()) return proposal;
  // A longer window would revive the transfers that had expired.
  for (const Configuration* configuration : lost)
    next.duplicate_window_seconds =
        std::min(next.duplicate_window_seconds, configuration->duplicate_window_seconds);
  const MemberRecord* freezing_member =
      pending_proposal ? find_freezing_member(base, *pending_proposal) : nullptr;
  // The link that shows such a freeze is discarded, so the member gets a key whose private half nobody has.
  for (MemberRecord& member : next.members) {
    const bool is_freeze_pending =
        freezing_member != nullptr && freezing_member->public_key == member.public_key;
    if (is_freeze_pending || (is_key_frozen(known_configurations, member.public_key) &&
                              !is_key_frozen(salvaged, member.public_key) && member.is_suspended))
      member.public_key = SigningKey::generate_key().get_public_key();
  }
  return proposal;
}

}  // namespace lemark
