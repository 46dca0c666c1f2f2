#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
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
// governance entry, or a recovery proposal that governors signed. Copies share their records.
class ConfigurationHistory {
 public:
  // What most programs need of every link.
  struct LinkSummary {
    uint64_t duplicate_window_seconds = 0;
    std::optional<Checkpoint> resume_checkpoint;

    static auto tie_fields(auto& self) {
      return std::tie(self.duplicate_window_seconds, self.resume_checkpoint);
    }
  };

  ConfigurationHistory() = default;  // Only as the target of decoding.
  explicit ConfigurationHistory(Configuration genesis);

  // Returns nullptr if the history does not reach `number`.
  const Configuration* find_configuration(uint64_t number) const;
  const Configuration& get_latest() const { return records_.back()->configuration; }
  const Configuration& get_genesis() const { return records_.front()->configuration; }
  // The link that proves configuration `number`, which is from 1 to get_latest().number.
  std::string_view get_link(uint64_t number) const;
  LinkSummary get_link_summary(uint64_t number) const;
  // In order of their numbers.
  std::vector<const Configuration*> list_configurations() const;
  // The numbers of the configurations that a disaster recovery has created, in order.
  std::vector<uint64_t> list_recovery_numbers() const;
  uint64_t find_min_duplicate_window() const;
  // The number of leading links that both have from the same copy.
  uint64_t count_shared_links(const ConfigurationHistory& other) const;
  // If a disaster recovery ended configuration `number`, returns the checkpoint that it resumed from.
  const Checkpoint* find_resume_checkpoint(uint64_t number) const;
  bool is_resume_checkpoint(const Checkpoint& checkpoint) const;
  bool is_drill() const { return get_latest().origin != get_genesis().origin; }
  // The origin that the signatures of the entry at `index` cover. Only a drill changes it.
  std::string_view get_origin(LogIndex index) const;
  // Every replica of every configuration.
  ReplicaSet get_used_replicas() const;
  // The IDs that have passed to a new replica, by the last configuration of each earlier holder.
  std::map<uint64_t, ReplicaSet> list_reassigned_ids() const;

  // Returns the configuration whose voters can certify `checkpoint`. Throws Error(not_found) if the history
  // does not reach it, and Error(bad_signature) if a disaster recovery has discarded the checkpoint.
  const Configuration& get_certifying_configuration(const Checkpoint& checkpoint) const;
  // The configuration whose voters elect a leader at `checkpoint`. It differs at a resume checkpoint.
  const Configuration& get_electing_configuration(const Checkpoint& checkpoint) const;

  // Throws an Error unless `proposal` is a permitted successor of the latest configuration. A
  // replica key is never reused, and an ID only once every ID has been used. Does not check signatures.
  void validate_proposal(const Proposal& proposal) const;
  // Verifies `link` and appends the configuration that it proves. On an Error, nothing changes.
  // The link of a drill needs `accepts_drill`, or a genesis that expects one.
  void append_link(std::string_view link, bool accepts_drill = false);
  // Appends a link that the caller has verified for this very history. Only its first use calls `load_link`,
  // on any thread, and decodes it.
  void append_verified_link(LinkSummary summary, std::function<Bytes()> load_link);
  // Appends the links of a history file that are beyond the latest configuration. Those before an Error stay.
  void append_file_text(std::string_view text);
  // Adds configuration `number` if the voters and the governors of the nearest earlier known one have signed
  // its link. This leaves gaps, so only the verifier of a proof file calls it.
  void add_shortcut(uint64_t number, std::string_view link);
  // The history through configuration `number`.
  ConfigurationHistory copy_prefix(uint64_t number) const;
  // Substitutes another link to the same configuration, which the caller trusts.
  void replace_link(uint64_t number, ByteView link);

  // The links from configuration `first_number` on, until they reach `target_bytes`.
  LinkPage get_page(uint64_t first_number, size_t target_bytes = size_t{2} << 20) const;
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

  struct DeferredLink;

  // Only decoding and the first use of a deferred link change the record.
  struct SharedRecord {
    std::shared_ptr<Record> pointer = std::make_shared<Record>();
    std::shared_ptr<DeferredLink> deferred;

    const Record* operator->() const { return &load_record(); }
    Record& load_record() const;
    // These decode no deferred link.
    uint64_t get_number() const;
    uint64_t get_duplicate_window() const;
    const Bytes& load_link() const;
    const std::optional<Checkpoint>& get_resume_checkpoint() const { return pointer->resume_checkpoint; }

    static auto tie_fields(auto& self) { return std::tie(self.load_record()); }
  };
  using RecordIterator = std::vector<SharedRecord>::const_iterator;

  static SharedRecord share_record(Record record) { return {std::make_shared<Record>(std::move(record))}; }
  // The first record whose number is at least `number`.
  RecordIterator find_lower_bound(uint64_t number) const;

  std::vector<SharedRecord> records_;  // In order of their numbers.
};

std::string format_recovery_link(const SignedProposal& recovery);
// Does not check the signatures.
SignedProposal parse_recovery_link(std::string_view link);

// The configuration that `link` claims to prove. Throws an Error if it is malformed.
Configuration parse_link_configuration(std::string_view link);

// The history file holds the links, without genesis. Parsing throws an Error unless it is that of a drill
// exactly if genesis.expects_drill.
std::string format_configuration_history(const ConfigurationHistory& history);
ConfigurationHistory parse_configuration_history(Configuration genesis, std::string_view text);
ConfigurationHistory load_history_file(Configuration genesis, const std::filesystem::path& path);
// The same, but the leading links that equal those of `known` are not verified again.
ConfigurationHistory reload_history_file(const ConfigurationHistory& known,
                                         const std::filesystem::path& path);
// Like load_history_file, but a missing file means that no later configuration is known.
ConfigurationHistory load_optional_history(Configuration genesis, const std::filesystem::path& path);
// history.txt in the directory of `genesis_path`.
std::filesystem::path get_default_history_path(const std::filesystem::path& genesis_path);

}  // namespace lemark
