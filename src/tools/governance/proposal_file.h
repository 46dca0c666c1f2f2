#pragma once

#include <filesystem>
#include <vector>

#include "receipt/configuration_history.h"

namespace lemark {

// Consecutive proposals that governors sign together. The file includes the history that they extend, so
// that a governor needs only genesis.toml to see what each one changes.
struct ProposalFile {
  ConfigurationHistory history;
  std::vector<SignedProposal> steps;
  std::vector<std::string> losses;  // What a disaster recovery is known to lose.
  // The latest time from which `recovery prepare` derived the resume checkpoint or the first term, or 0.
  Timestamp recovery_time = 0;

  const Configuration& get_step_base(size_t step_index) const {
    return step_index == 0 ? history.get_latest() : steps[step_index - 1].proposal.configuration;
  }
};

// Both of these throw an Error unless the steps are permitted transitions. Neither checks signatures.
ProposalFile make_proposal_file(ConfigurationHistory history, const std::vector<Proposal>& proposals);
ProposalFile load_proposal_file(const Configuration& genesis, const std::filesystem::path& path);
// Loads copies of one file that were signed separately, and merges and verifies their signatures.
ProposalFile load_signed_proposal_files(const Configuration& genesis,
                                        const std::vector<std::filesystem::path>& paths);

std::string format_proposal_file(const ProposalFile& file);
// Signs every step. Throws Error(permission_denied) unless `key` is that of the governor `name`.
// No reset undoes the time of a recovery, so each governor's clock confirms it: throws
// Error(invalid_argument) if file.recovery_time is ahead of this host's clock.
void sign_proposal_file(ProposalFile& file, std::string_view name, const SigningKey& key);
// Prints the changes of each step, and who has signed.
void print_proposal_file(const ProposalFile& file, bool use_json);

}  // namespace lemark
