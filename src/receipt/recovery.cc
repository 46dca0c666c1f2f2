#include "receipt/recovery.h"

namespace lemark {

uint64_t compute_recovery_salt(const Configuration& configuration) {
  const Digest digest = compute_configuration_digest(configuration);
  uint64_t salt = 0;
  for (size_t offset = 0; offset < sizeof(salt); ++offset) salt = salt << 8 | digest[offset];
  return salt;
}

std::vector<Recovery> list_recoveries(const ConfigurationHistory& history) {
  std::vector<Recovery> recoveries;
  for (uint64_t number = 1; number <= history.get_latest().number; ++number) {
    const Checkpoint* resume = history.find_resume_checkpoint(number - 1);
    if (resume == nullptr) continue;
    const uint64_t salt = compute_recovery_salt(*history.find_configuration(number));
    const Proposal proposal = parse_recovery_link(history.get_link(number)).proposal;
    const auto* uncertified = std::get_if<UncertifiedRecovery>(&proposal.recovery);
    recoveries.push_back({number, resume->id,
                          uncertified != nullptr ? uncertified->certified_index : resume->id.index - 1, salt,
                          resume->root, history.find_configuration(number)->get_voters()});
  }
  return recoveries;
}

std::optional<Recovery> find_discarding_recovery(const ConfigurationHistory& history,
                                                 const Checkpoint& checkpoint) {
  if (history.is_resume_checkpoint(checkpoint)) return std::nullopt;
  for (const Recovery& recovery : list_recoveries(history)) {
    if (recovery.configuration_number > checkpoint.configuration_number &&
        is_discarded(checkpoint.id, recovery.resume_id)) {
      return recovery;
    }
  }
  return std::nullopt;
}

}  // namespace lemark
