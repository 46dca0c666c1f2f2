#pragma once

#include "ledger/account_table.h"
#include "ledger/ledger_tables.h"

namespace lemark {

// The accounts and all tables at some point of a frame's execution.
struct FrameSavepoint {
  size_t account_count = 0;
  size_t movement_count = 0;  // Since the start of the frame.
  LedgerTables::Savepoints tables{};
};

// The state on which the operations of one frame execute. It can undo their changes back to any savepoint,
// such as the start of a frame that a new leader has discarded, or of several requests that must settle
// together.
class FrameState final : public OperationState {
 public:
  // `movements` has those of the frame so far. No later frame has changed `accounts` or `tables`.
  FrameState(const Configuration& configuration, AccountTable& accounts, LedgerTables& tables,
             std::vector<Movement>& movements)
      : configuration_(configuration), accounts_(accounts), tables_(tables), movements_(movements) {}

  FrameSavepoint get_savepoint() const;
  // Later savepoints become invalid.
  void roll_back_to(const FrameSavepoint& savepoint);

  const Configuration& get_configuration() const { return configuration_; }
  void set_entry(EntryContext entry) { entry_ = entry; }
  // For the next request. `original` may be null, and `return_key` is its get_return_key.
  void set_original(const OriginalPayment* original, const PermanentKey& return_key, bool is_returned) {
    original_ = original;
    return_key_ = return_key;
    is_original_returned_ = is_returned;
  }

  EntryContext get_entry() const override { return entry_; }
  bool has_currency(std::string_view code) override;
  const PublicKey& get_configuration_key(std::string_view member) const override {
    return configuration_.find_member(member)->public_key;
  }
  std::optional<AccountView> find_account(const HashedAccountName& account,
                                          std::string_view currency) const override;
  bool can_open_account(std::string_view member) const override;
  void add_account(std::string_view name, std::string_view currency) override;
  void move_money(AccountId debtor, AccountId creditor, int64_t amount_minor) override;
  const OriginalPayment* find_original() const override { return original_; }
  bool is_original_returned() const override { return is_original_returned_; }
  void mark_original_returned() override { tables_.store_key(KeySet::flags, return_key_, entry_.index); }
  uint64_t get_partial_return_limit() const override { return tables_.limits.partial_return_count; }

 private:
  AnyKeyedTable& get_any_table(TableNumber table_number) override;

  const Configuration& configuration_;
  AccountTable& accounts_;
  LedgerTables& tables_;
  std::vector<Movement>& movements_;
  EntryContext entry_;
  const OriginalPayment* original_ = nullptr;
  PermanentKey return_key_;
  bool is_original_returned_ = false;
  std::array<char, Account::currency_bytes> last_currency_{};  // The last that has_currency has found.
};

}  // namespace lemark
