#pragma once

#include <map>
#include <string>

#include "execution_model/time_model.h"
#include "receipt/configuration.h"
#include "receipt/leaf.h"
#include "receipt/merkle.h"
#include "receipt/signed_item.h"
#include "receipt/time_report.h"

namespace lemark::simulation {

// A direct model of the committed ledger, built from its leaves. It shares no code with src/ledger.
// It answers what a read at any commit index must have returned.
class LedgerModel {
 public:
  struct Balance {
    int64_t balance_minor = 0;
    uint64_t sequence = 0;
  };

  explicit LedgerModel(const Configuration& genesis);
  ~LedgerModel();

  // `encoded` must outlive the model. Throws SimulationFailure if the leaf is out of order, or
  // MemoryModel gives another result.
  void append_leaf(ByteView encoded, SignedItem item = {}, FormatVersion frame_version = max_format_version,
                   TimeReport time_report = {});

  LogIndex get_last_index() const { return leaves_.size() - 1; }
  const Leaf& get_leaf(LogIndex index) const { return leaves_.at(index); }
  Digest get_root(uint64_t tree_size) const;
  Balance get_balance(std::string_view account, std::string_view currency, LogIndex commit_index) const;
  // The entries with this identity, in ledger order.
  std::span<const LogIndex> find_entries(std::string_view member, std::string_view reference) const;
  // The entries after `cursor` and through `last_index` that `member` submitted or that credit it.
  std::vector<LogIndex> list_feed_entries(std::string_view member, LogIndex cursor,
                                          LogIndex last_index) const;
  // Whether `created_at` precedes the expiry horizon at `index`.
  bool is_outside_window(Timestamp created_at, LogIndex index) const;
  bool is_resume_id(EntryId id) const;

 private:
  using NamePair = std::pair<std::string_view, std::string_view>;

  struct Checkers;

  void check_execution(const Leaf& leaf, SignedItem item, FormatVersion frame_version,
                       TimeReport time_report);
  void apply_transfer(const Leaf& leaf, const TransferBody& body);
  void update_balance(NamePair account, int64_t change_minor, uint64_t sequence, LogIndex index);

  const Configuration& genesis_;
  std::unique_ptr<Checkers> checkers_;
  std::vector<Leaf> leaves_;
  MerkleTree tree_;
  std::map<NamePair, std::map<LogIndex, Balance>> balance_history_;
  std::map<NamePair, std::vector<LogIndex>> reference_entries_;
  std::vector<TimeModel> times_{1};  // After each leaf.
};

}  // namespace lemark::simulation
