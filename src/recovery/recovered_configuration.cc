#include "recovery/recovered_configuration.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "governance/configuration_editor.h"
#include "receipt/frozen_keys.h"

namespace lemark {
namespace {

using ConfigurationList = std::vector<const Configuration*>;
using ConfigurationSpan = std::span<const Configuration* const>;

constexpr std::array party_fields{&Configuration::governors, &Configuration::auditors,
                                  &Configuration::operators, &Configuration::validators};

// The members and other parties of `configurations`, by key.
std::map<PublicKey, std::string> collect_keys(ConfigurationSpan configurations) {
  std::map<PublicKey, std::string> names;
  for (const Configuration* configuration : configurations) {
    for (const MemberRecord& member : configuration->members) names.emplace(member.public_key, member.name);
    for (const auto field : party_fields) {
      for (const PartyRecord& party : configuration->*field) names.emplace(party.public_key, party.name);
    }
  }
  return names;
}

size_t count_suspensions(ConfigurationSpan configurations, std::string_view name) {
  return std::ranges::count_if(configurations, [&](const Configuration* configuration) {
    const MemberRecord* member = configuration->find_member(name);
    return member != nullptr && member->is_suspended;
  });
}

uint64_t find_min_window(ConfigurationSpan configurations) {
  uint64_t seconds = UINT64_MAX;
  for (const Configuration* configuration : configurations)
    seconds = std::min(seconds, configuration->duplicate_window_seconds);
  return seconds;
}

size_t count_common_configurations(const ConfigurationList& first, const ConfigurationList& second) {
  const auto are_equal = [](const Configuration* left, const Configuration* right) {
    return *left == *right;
  };
  return std::ranges::mismatch(first, second, are_equal).in1 - first.begin();
}

// By member and currency.
using DebitCaps = std::map<std::pair<std::string, std::string>, uint64_t>;

DebitCaps collect_debit_caps(const Configuration& configuration) {
  DebitCaps caps;
  for (const MemberRecord& member : configuration.members) {
    for (const DebitCap& cap : member.debit_caps) caps[{member.name, cap.currency}] = cap.amount_minor;
  }
  return caps;
}

// What the branches other than that of the highest epoch demand, and what only they have granted.
struct Restrictions {
  std::set<PublicKey> revoked_keys;
  std::set<std::string> suspended_names;
  uint64_t max_window_seconds = UINT64_MAX;
  std::map<PublicKey, std::string> omitted_keys;
  DebitCaps changed_caps;  // The lowest, if several branches have changed one.
};

ConfigurationList list_branch(const GovernanceInputs& inputs, const Epoch& epoch) {
  ConfigurationList branch = epoch.history.list_configurations();
  if (&epoch == inputs.salvaged_epoch && inputs.pending_proposal)
    branch.push_back(&inputs.pending_proposal->proposal.configuration);
  return branch;
}

// The number of the first configuration of `highest` that is later than all of `epoch`.
uint64_t find_first_later_number(const Epoch& highest, const Epoch& epoch) {
  std::vector<Recovery> recoveries;
  for (const Recovery& recovery : highest.recoveries) {
    recoveries.push_back(recovery);
    if (std::is_gt(compare_epochs(recoveries, epoch.recoveries))) return recovery.configuration_number;
  }
  return highest.history.get_latest().number + 1;
}

// `changes` start with their base.
void add_changed_caps(ConfigurationSpan changes, ConfigurationSpan later, DebitCaps& changed_caps) {
  DebitCaps caps = collect_debit_caps(*changes.back());
  const auto remove_caps_of = [&](const Configuration* configuration) {
    for (const auto& [account, amount_minor] : collect_debit_caps(*configuration)) {
      if (const auto cap = caps.find(account); cap != caps.end() && cap->second == amount_minor)
        caps.erase(cap);
    }
  };
  remove_caps_of(changes.front());
  std::ranges::for_each(later, remove_caps_of);
  for (const auto& [account, amount_minor] : caps) {
    uint64_t& lowest_minor = changed_caps.emplace(account, amount_minor).first->second;
    lowest_minor = std::min(lowest_minor, amount_minor);
  }
}

void add_restrictions(const GovernanceInputs& inputs, const Epoch& epoch, Restrictions& restrictions) {
  const ConfigurationList granting = list_branch(inputs, *inputs.highest_epoch);
  const ConfigurationList branch = list_branch(inputs, epoch);
  const size_t common_count = count_common_configurations(branch, granting);
  if (common_count == branch.size()) return;
  const ConfigurationSpan changes = std::span(branch).subspan(common_count - 1);  // With their base.
  const auto last_keys = collect_keys(changes.last(1));
  for (const auto& [key, name] : collect_keys(changes)) {
    if (!last_keys.contains(key)) restrictions.revoked_keys.insert(key);
  }
  // Either branch may be the later one, so only the keys that both have stay.
  if (compare_epochs(epoch, *inputs.highest_epoch) == std::partial_ordering::unordered) {
    for (const auto& [key, name] : collect_keys(std::span(granting).last(1))) {
      if (!last_keys.contains(key)) restrictions.revoked_keys.insert(key);
    }
  }
  const auto granted_keys = collect_keys(granting);
  for (const auto& entry : last_keys) {
    if (!granted_keys.contains(entry.first)) restrictions.omitted_keys.insert(entry);
  }
  // Governors may have lifted a restriction after an earlier recovery had repeated it.
  const ConfigurationSpan later =
      std::span(granting).subspan(find_first_later_number(*inputs.highest_epoch, epoch));
  for (const MemberRecord& member : branch.back()->members) {
    if (member.is_suspended && count_suspensions(later, member.name) == 0)
      restrictions.suspended_names.insert(member.name);
  }
  add_changed_caps(changes, later, restrictions.changed_caps);
  if (const uint64_t seconds = find_min_window(changes.subspan(1)); seconds < find_min_window(later))
    restrictions.max_window_seconds = std::min(restrictions.max_window_seconds, seconds);
}

// Balances depend on the members and currencies of `base`, so none can be omitted.
void keep_salvaged_records(const Configuration& base, Configuration& next, std::vector<std::string>& losses) {
  Configuration additions;
  for (const CurrencyRecord& currency : base.currencies) {
    if (std::ranges::count(next.currencies, currency) > 0) continue;
    // Another branch may have given the code other minor digits, and so its caps another unit.
    std::erase_if(next.currencies, [&](const CurrencyRecord& other) { return other.code == currency.code; });
    for (MemberRecord& member : next.members)
      std::erase_if(member.debit_caps, [&](const DebitCap& cap) { return cap.currency == currency.code; });
    additions.currencies.push_back(currency);
  }
  const auto used_keys = collect_keys(ConfigurationList{&next});
  for (MemberRecord member : base.members) {
    if (next.find_member(member.name) != nullptr) continue;
    member.is_suspended = true;
    if (used_keys.contains(member.public_key))
      member.public_key = SigningKey::generate_key().get_public_key();
    if (std::ranges::count(next.members, member.bic, &MemberRecord::bic) > 0) member.bic.clear();
    losses.push_back(
        fmt::format("only the salvaged branch has admitted {}, so it is suspended", member.name));
    additions.members.push_back(std::move(member));
  }
  add_records(next, additions);
  next.rules_version = std::max(next.rules_version, base.rules_version);
}

// Whether some input shows a freeze of `key` that the salvaged ledger lacks, and so would not enforce.
bool is_freeze_lost(const ConfigurationHistory& salvaged, const GovernanceInputs& inputs,
                    const PublicKey& key) {
  if (is_key_frozen(salvaged, key) || std::ranges::count(inputs.salvaged_frozen_keys, key) > 0) return false;
  const MemberRecord* freezing_member =
      inputs.pending_proposal ? find_freezing_member(salvaged.get_latest(), *inputs.pending_proposal)
                              : nullptr;
  return (freezing_member != nullptr && freezing_member->public_key == key) ||
         std::ranges::count(inputs.other_frozen_keys, key) > 0 ||
         std::ranges::any_of(inputs.epochs,
                             [&](const Epoch* epoch) { return is_key_frozen(epoch->history, key); });
}

void restrict_members(const ConfigurationHistory& salvaged, const GovernanceInputs& inputs,
                      const Restrictions& restrictions, Configuration& next,
                      std::vector<std::string>& losses) {
  for (MemberRecord& member : next.members) {
    const bool is_frozen = is_freeze_lost(salvaged, inputs, member.public_key);
    if (is_frozen || restrictions.revoked_keys.contains(member.public_key)) {
      member.public_key = SigningKey::generate_key().get_public_key();  // Nobody has its private half.
      member.is_suspended = true;
      losses.push_back(fmt::format("an input shows {} {}, so the proposal gives that member an unusable key",
                                   is_frozen ? "a freeze by" : "the revocation of the key of", member.name));
    }
    // The salvaged ledger may have frozen the key of a suspended member.
    const MemberRecord* kept = salvaged.get_latest().find_member(member.name);
    const bool stays_suspended =
        restrictions.suspended_names.contains(member.name) ||
        (kept != nullptr && kept->is_suspended && kept->public_key == member.public_key);
    if (stays_suspended && !std::exchange(member.is_suspended, true))
      losses.push_back(fmt::format("an input has suspended {}, so the proposal does too", member.name));
  }
}

void restrict_debit_caps(const Restrictions& restrictions, Configuration& next,
                         std::vector<std::string>& losses) {
  for (MemberRecord& member : next.members) {
    for (DebitCap& cap : member.debit_caps) {
      const auto changed = restrictions.changed_caps.find({member.name, cap.currency});
      if (changed == restrictions.changed_caps.end() || changed->second == cap.amount_minor) continue;
      losses.push_back(
          fmt::format("another branch has set the debit cap of {} in {} to {} minor units instead of {}, and "
                      "the proposal "
                      "has the lower one; --debit-cap overrides it",
                      member.name, cap.currency, changed->second, cap.amount_minor));
      cap.amount_minor = std::min(cap.amount_minor, changed->second);
    }
  }
}

void restrict_parties(const Configuration& base, const Restrictions& restrictions, Configuration& next,
                      std::vector<std::string>& losses) {
  for (const auto field : party_fields) {
    std::erase_if(next.*field, [&](const PartyRecord& party) {
      if (!restrictions.revoked_keys.contains(party.public_key)) return false;
      losses.push_back(
          fmt::format("another branch has revoked the key of {}, so the proposal removes it", party.name));
      return true;
    });
  }
  if (next.governors.empty()) {
    next.governors = base.governors;
    next.governor_threshold = base.governor_threshold;
    losses.emplace_back("the branches have revoked every governor, so those who sign this proposal stay");
  }
  next.governor_threshold = std::min<uint32_t>(next.governor_threshold, next.governors.size());
}

}  // namespace

Proposal propose_recovered_configuration(const ConfigurationHistory& salvaged, const GovernanceInputs& inputs,
                                         std::vector<std::string>& losses) {
  const Configuration& base = salvaged.get_latest();
  const ConfigurationList granting = list_branch(inputs, *inputs.highest_epoch);
  Restrictions restrictions;
  for (const Epoch* epoch : inputs.epochs) add_restrictions(inputs, *epoch, restrictions);

  Proposal proposal = start_proposal(base);
  Configuration& next = proposal.configuration;
  next = *granting.back();
  next.origin = base.origin;
  next.number = base.number + 1;
  keep_salvaged_records(base, next, losses);
  restrict_members(salvaged, inputs, restrictions, next, losses);
  restrict_debit_caps(restrictions, next, losses);
  restrict_parties(base, restrictions, next, losses);
  // A longer window than any that the ledger lacks would revive the transfers that had expired.
  const size_t kept_count = count_common_configurations(granting, salvaged.list_configurations());
  next.duplicate_window_seconds = std::min({base.duplicate_window_seconds, restrictions.max_window_seconds,
                                            find_min_window(std::span(granting).subspan(kept_count))});

  std::set<std::string> omitted_names;
  const auto next_keys = collect_keys(ConfigurationList{&next});
  for (const auto& [key, name] : restrictions.omitted_keys) {
    if (!next_keys.contains(key) && !restrictions.revoked_keys.contains(key)) omitted_names.insert(name);
  }
  if (!omitted_names.empty()) {
    losses.push_back(
        fmt::format("the proposal omits the keys of {} that only an earlier branch has; if they are still "
                    "valid, pass them "
                    "to --add or --rotate-key",
                    fmt::join(omitted_names, ", ")));
  }
  return proposal;
}

std::set<PublicKey> collect_frozen_keys(const ConfigurationHistory& salvaged,
                                        const GovernanceInputs& inputs) {
  std::set<PublicKey> keys;
  const auto add_suspended_keys = [&](const Configuration* configuration) {
    for (const MemberRecord& member : configuration->members) {
      if (member.is_suspended) keys.insert(member.public_key);
    }
  };
  for (const Epoch* epoch : inputs.epochs)
    std::ranges::for_each(list_branch(inputs, *epoch), add_suspended_keys);
  std::erase_if(keys, [&](const PublicKey& key) {
    return !is_key_frozen(salvaged, key) && !is_freeze_lost(salvaged, inputs, key);
  });
  keys.insert(inputs.salvaged_frozen_keys.begin(), inputs.salvaged_frozen_keys.end());
  return keys;
}

}  // namespace lemark
