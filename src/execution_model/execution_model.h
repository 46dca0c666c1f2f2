#pragma once

// A second implementation of docs/execution.md, which checks the leaves of a committed ledger. It shares no
// code with src/ledger, so it finds a bug that every replica and the audit's replay have in common.

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "execution_model/keyed_leaf.h"
#include "execution_model/queue_model.h"
#include "execution_model/time_model.h"
#include "receipt/configuration.h"
#include "receipt/leaf.h"

namespace lemark {

class ExecutionModel {
 public:
  using Account = ModelAccount;

  // Starts at genesis, or with the values of a snapshot, whose accounts go to restore_account and table
  // pieces to restore_table_piece.
  explicit ExecutionModel(Configuration configuration, TimeModel time = {}, QueueLimits limits = {});
  void restore_account(std::string_view name, std::string_view currency, Account account);
  // Takes, in order, the index after which each configuration of the snapshot applies.
  void restore_configuration_start(LogIndex index) { configuration_starts_.push_back(index); }
  void restore_table_piece(ByteView piece) { queues_.restore_piece(piece); }

  // Appends the input of ReferenceModel for `leaf`, which is the next leaf.
  void append_uses(const KeyedLeaf& leaf, std::vector<ReferenceUse>& uses) const;
  // Takes the leaves in ledger order, and throws ModelViolation if a transfer has a wrong result. Whether
  // it is a duplicate is left to ReferenceModel.
  void check_leaf(const KeyedLeaf& leaf);
  // Speeds up a later check_leaf.
  void prefetch_accounts(const KeyedLeaf& leaf) const;
  // Call it after the last leaf of a frame. A checkpoint leaf implies it.
  void finish_frame();
  const TimeModel& get_time() const { return time_; }

 private:
  bool is_final_leaf(const Leaf& leaf) const { return scheduled_leaves_ || queues_.is_final_leaf(leaf); }
  // `leaf` is a final leaf or a checkpoint.
  void check_scheduled_leaf(const KeyedLeaf& leaf);
  void check_configuration_count(const Leaf& leaf, LogIndex opening_index) const;
  void apply_governance(ByteView body, EntryId id);
  // Those that cannot queue payments before `next`, if a disaster recovery may have lost the same change.
  void pause_new_members(const Configuration& next, Term term);
  void activate_configuration(Configuration configuration);
  Timestamp compute_horizon(Timestamp ledger_time) const;
  Account* find_account(const NameKey& key);
  Account& open_account(std::string_view name, std::string_view currency);
  uint64_t get_debit_cap(std::string_view name, std::string_view currency) const;
  ExecutionResult execute_operation(const KeyedLeaf& leaf);
  ExecutionResult execute_command(const KeyedLeaf& leaf);
  ExecutionResult enter_payment(const KeyedLeaf& leaf, Priority priority);
  ExecutionResult execute_payment(const TransferFields& fields, Account* debtor, Account* creditor,
                                  bool is_behind_queue);

  Configuration configuration_;
  std::optional<Configuration> pending_configuration_;
  std::vector<LogIndex> configuration_starts_;
  TimeModel time_;
  QueueModel queues_;
  bool has_control_entry_ = false;                                     // Since the last checkpoint.
  std::optional<std::deque<QueueModel::FinalLeaf>> scheduled_leaves_;  // The rest of the current run.
  absl::flat_hash_map<NameKey, Account> accounts_;
  absl::flat_hash_map<std::string, uint64_t> owned_account_counts_;
  absl::flat_hash_map<std::string_view, const MemberRecord*> members_;  // Of configuration_.
};

}  // namespace lemark
