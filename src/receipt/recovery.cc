#include "receipt/recovery.h"

#include <algorithm>

#include "receipt/leaf.h"

namespace lemark {

Recovery make_recovery(const Proposal& proposal) {
  const Checkpoint& resume = *proposal.find_resume_checkpoint();
  const Digest digest = compute_configuration_digest(proposal.configuration);
  uint64_t salt = 0;
  for (size_t offset = 0; offset < sizeof(salt); ++offset) salt = salt << 8 | digest[offset];
  Recovery recovery{proposal.configuration.number,      resume.id, resume.id.index - 1, salt, resume.root,
                    proposal.configuration.get_voters()};
  if (const auto* uncertified = std::get_if<UncertifiedRecovery>(&proposal.recovery)) {
    recovery.certified_index = uncertified->certified_index;
  } else if (const auto* epoch = std::get_if<EpochStart>(&proposal.recovery)) {
    recovery.certified_index = epoch->certified_index;
    recovery.first_term = epoch->first_term;
    recovery.lost_ranges = epoch->lost_ranges;
  }
  return recovery;
}

std::vector<Recovery> list_recoveries(const ConfigurationHistory& history) {
  std::vector<Recovery> recoveries;
  for (const uint64_t number : history.list_recovery_numbers())
    recoveries.push_back(make_recovery(parse_recovery_link(history.get_link(number)).proposal));
  return recoveries;
}

size_t count_common_recoveries(const std::vector<Recovery>& first, const std::vector<Recovery>& second) {
  return std::ranges::mismatch(first, second).in1 - first.begin();
}

std::partial_ordering compare_epochs(const std::vector<Recovery>& first,
                                     const std::vector<Recovery>& second) {
  if (count_common_recoveries(first, second) == std::min(first.size(), second.size()))
    return first.size() <=> second.size();
  if (first.back().first_term == second.back().first_term) return std::partial_ordering::unordered;
  return first.back().first_term <=> second.back().first_term;
}

std::vector<Recovery> list_unknown_recoveries(const ConfigurationHistory& history,
                                              const ConfigurationHistory& known) {
  std::vector<Recovery> recoveries = list_recoveries(history);
  for (const Recovery& recovery : list_recoveries(known)) std::erase(recoveries, recovery);
  return recoveries;
}

std::string describe_unknown_recovery(const Recovery& recovery) {
  return fmt::format(
      "the history lacks the disaster recovery to configuration {}, which resumed from {}; confirm it with "
      "the "
      "governors, and get the current history file",
      recovery.configuration_number, format_transaction_id(recovery.resume_id));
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
