#include "tools/recovery/lost_configurations.h"

#include "receipt/frozen_keys.h"
#include "tools/audit/discarded_entries.h"

namespace lemark {
namespace {

// A suspension ends only with a new key, since the salvaged ledger may have frozen the old one.
void merge_member(const MemberRecord* ancestor, const MemberRecord& lost, MemberRecord& kept) {
  const bool is_suspended = lost.is_suspended || (kept.is_suspended && kept.public_key == lost.public_key);
  if (ancestor != nullptr && kept == *ancestor) {
    kept = lost;
    kept.is_suspended = is_suspended;
  } else if (ancestor != nullptr && kept.public_key == ancestor->public_key) {
    kept.public_key = lost.public_key;
    kept.is_suspended |= lost.is_suspended && !ancestor->is_suspended;
  }
}

void merge_changes(const Configuration& ancestor, const Configuration& lost, Configuration& kept) {
  kept.rules_version = std::max(kept.rules_version, lost.rules_version);
  for (const CurrencyRecord& currency : lost.currencies) {
    if (kept.find_currency(currency.code) == nullptr) kept.currencies.push_back(currency);
  }
  for (const MemberRecord& member : lost.members) {
    const auto record = std::ranges::find(kept.members, member.name, &MemberRecord::name);
    if (record == kept.members.end()) {
      kept.members.push_back(member);
    } else {
      merge_member(ancestor.find_member(member.name), member, *record);
    }
  }
  if (kept.governors == ancestor.governors && kept.governor_threshold == ancestor.governor_threshold) {
    kept.governors = lost.governors;
    kept.governor_threshold = lost.governor_threshold;
  }
  for (const auto parties :
       {&Configuration::auditors, &Configuration::operators, &Configuration::validators}) {
    if (kept.*parties == ancestor.*parties) kept.*parties = lost.*parties;
  }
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

Proposal repeat_lost_changes(const ConfigurationHistory& known_configurations,
                             const ConfigurationHistory& salvaged) {
  Proposal proposal = start_proposal(salvaged.get_latest());
  const std::vector<const Configuration*> lost = list_lost_configurations(known_configurations, salvaged);
  if (lost.empty()) return proposal;
  Configuration& next = proposal.configuration;
  merge_changes(*salvaged.find_configuration(lost.front()->number - 1), *lost.back(), next);
  // A longer window would revive the transfers that had expired.
  for (const Configuration* configuration : lost)
    next.duplicate_window_seconds =
        std::min(next.duplicate_window_seconds, configuration->duplicate_window_seconds);
  // The link that shows such a freeze is discarded, so the member gets a key whose private half nobody has.
  for (MemberRecord& member : next.members) {
    if (is_key_frozen(known_configurations, member.public_key) &&
        !is_key_frozen(salvaged, member.public_key) && member.is_suspended)
      member.public_key = SigningKey::generate_key().get_public_key();
  }
  return proposal;
}

}  // namespace lemark
