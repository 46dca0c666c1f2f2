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

  void set_entry(EntryContext entry) { entry_ = entry; }

  EntryContext get_entry() const override { return entry_; }
  bool has_currency(std::string_view code) override;
  std::optional<AccountView> find_account(const HashedAccountName& account,
                                          std::string_view currency) const override;
  bool can_open_account(std::string_view member) const override;
  void add_account(std::string_view name, std::string_view currency) override;
  void move_money(AccountId debtor, AccountId creditor, int64_t amount_minor) override;

 private:
  AnyKeyedTable& get_any_table(TableNumber table_number) override;

  const Configuration& configuration_;
  AccountTable& accounts_;
  LedgerTables& tables_;
  std::vector<Movement>& movements_;
  EntryContext entry_;
  std::array<char, Account::currency_bytes> last_currency_{};  // The last that has_currency has found.
};

}  // namespace lemark
