#include "receipt/revoked_governors.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "receipt/recovery.h"
#include "receipt/shortcut.h"

namespace lemark {
namespace {

std::set<PublicKey> collect_revoked_governor_keys(const ConfigurationHistory& history) {
  std::set<PublicKey> keys;
  for (const Configuration* configuration : history.list_configurations()) {
    for (const PartyRecord& governor : configuration->governors) keys.insert(governor.public_key);
  }
  for (const PartyRecord& governor : history.get_latest().governors) keys.erase(governor.public_key);
  return keys;
}

}  // namespace

bool depends_on_revoked_governors(const ConfigurationHistory& proved, const ConfigurationHistory& known) {
  const std::set<PublicKey> revoked_keys = collect_revoked_governor_keys(known);
  if (revoked_keys.empty()) return false;
  const std::vector<Recovery> recoveries = list_unknown_recoveries(proved, known);
  const std::vector<const Configuration*> configurations = proved.list_configurations();
  for (size_t index = 1; index < configurations.size(); ++index) {
    const uint64_t number = configurations[index]->number;
    const Configuration* existing = known.find_configuration(number);
    const bool is_new =
        existing != nullptr ? *existing != *configurations[index] : number > known.get_latest().number;
    if (!is_new && std::ranges::count(recoveries, number, &Recovery::configuration_number) == 0) continue;
    const Configuration& base = *configurations[index - 1];
    SignedProposal link = get_link_proposal(proved, number);
    std::erase_if(link.signatures, [&](const PartySignature& signature) {
      const auto governor = std::ranges::find(base.governors, signature.name, &PartyRecord::name);
      return governor != base.governors.end() && revoked_keys.contains(governor->public_key);
    });
    if (!describe_failure([&] { verify_proposal_signatures(base, link); }).empty()) return true;
  }
  return false;
}

void reject_revoked_governors(const ConfigurationHistory& proved, const ConfigurationHistory& known) {
  const std::vector<Recovery> recoveries = list_unknown_recoveries(proved, known);
  if (recoveries.empty() || !depends_on_revoked_governors(proved, known)) return;
  throw_error(
      ErrorCode::permission_denied,
      "a source has a disaster recovery to configuration {} that depends on governor keys that the history "
      "has revoked; omit that source or, if the governors confirm the recovery, pass its --history",
      recoveries.back().configuration_number);
}

}  // namespace lemark
