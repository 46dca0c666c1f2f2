#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "receipt/proposal.h"

namespace lemark {

// Consecutive links, as replicas send them to clients and to each other.
struct LinkPage {
  std::vector<Bytes> links;
  uint64_t latest_number = 0;  // Of the sender's history.

  static auto tie_fields(auto& self) { return std::tie(self.links, self.latest_number); }
};

// Genesis and the later configurations that a chain of links proves. A link is text: the receipt of a
// governance entry, or a recovery proposal that governors signed.
class ConfigurationHistory {
 public:
  ConfigurationHistory() = default;  // Only as the target of decoding.
  explicit ConfigurationHistory(Configuration genesis);

  // Returns nullptr if the history does not reach `number`. append_link invalidates these results.
  const Configuration* find_configuration(uint64_t number) const;
  const Configuration& get_latest() const { return records_.back().configuration; }
  const Configuration& get_genesis() const { return records_.front().configuration; }
  // The link that proves configuration `number`, which is from 1 to get_latest().number.
  std::string_view get_link(uint64_t number) const { return to_string_view(records_.at(number).link); }
  // If a disaster recovery ended configuration `number`, returns the checkpoint that it resumed from.
  const Checkpoint* find_resume_checkpoint(uint64_t number) const;
  bool is_resume_checkpoint(const Checkpoint& checkpoint) const;
  // Every replica of every configuration.
  ReplicaSet get_used_replicas() const;

  // Returns the configuration whose voters can certify `checkpoint`. Throws Error(not_found) if the history
  // does not reach it, and Error(bad_signature) if a disaster recovery has discarded the checkpoint.
  const Configuration& get_certifying_configuration(const Checkpoint& checkpoint) const;
  // The configuration whose voters elect a leader at `checkpoint`. It differs at a resume checkpoint.
  const Configuration& get_electing_configuration(const Checkpoint& checkpoint) const;

  // Throws an Error unless `proposal` is a permitted successor of the latest configuration. No
  // replica ID or replica key is ever reused. Does not check signatures.
  void validate_proposal(const Proposal& proposal) const;
  // Verifies `link` and appends the configuration that it proves. On an Error, nothing changes.
  void append_link(std::string_view link);

  // The links from configuration `first_number` on, up to about 2 MiB.
  LinkPage get_page(uint64_t first_number) const;
  // Appends the links of `page`, which starts at `first_number`, that are beyond the latest configuration.
  void append_page(uint64_t first_number, const LinkPage& page);

  static auto tie_fields(auto& self) { return std::tie(self.records_); }

 private:
  struct Record {
    Configuration configuration;
    Bytes link;
    std::optional<Checkpoint> resume_checkpoint;

    static auto tie_fields(auto& self) {
      return std::tie(self.configuration, self.link, self.resume_checkpoint);
    }
  };

  std::vector<Record> records_;  // Indexed by configuration number.
};

std::string format_recovery_link(const SignedProposal& recovery);
// Does not check the signatures.
SignedProposal parse_recovery_link(std::string_view link);

// The history file holds the links, without genesis.
std::string format_configuration_history(const ConfigurationHistory& history);
ConfigurationHistory parse_configuration_history(Configuration genesis, std::string_view text);
ConfigurationHistory load_history_file(Configuration genesis, const std::filesystem::path& path);
// The same, but a missing file means that no later configuration is known.
ConfigurationHistory load_optional_history(Configuration genesis, const std::filesystem::path& path);
// history.txt in the directory of `genesis_path`.
std::filesystem::path get_default_history_path(const std::filesystem::path& genesis_path);

}  // namespace lemark
