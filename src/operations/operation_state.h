#pragma once

#include <optional>

#include "operations/keyed_table.h"
#include "operations/request.h"

namespace lemark {

// Accounts are numbered in the order of their creation.
using AccountId = uint32_t;

// A member that owns this many accounts, in all currencies, opens no more. It is an execution rule, so every
// replica and auditor must use the same value.
constexpr size_t max_accounts_per_member = size_t{1} << 20;

// An account's name, with the hash of it and its currency that a pool thread has computed.
struct HashedAccountName {
  std::string_view name;
  uint64_t hash = 0;
};

// A copy of an account's uncommitted values.
struct AccountView {
  AccountId id = 0;
  bool is_blocked = false;  // Its owner is suspended or removed.
  int64_t balance_minor = 0;
  uint64_t sequence = 0;  // The number of its settled transfers.
  uint64_t debit_cap_minor = 0;
};

// The entry that the executing request gets.
struct EntryContext {
  LogIndex index = 0;
  Timestamp ledger_time = 0;
};

// The replicated state, as the execution of an operation reads and changes it. The ledger can undo each
// change, and includes it in snapshots, so an operation holds only business rules.
class OperationState {
 public:
  virtual ~OperationState() = default;

  virtual EntryContext get_entry() const = 0;
  // `code` has passed validate_currency_code.
  virtual bool has_currency(std::string_view code) = 0;

  virtual std::optional<AccountView> find_account(const HashedAccountName& account,
                                                  std::string_view currency) const = 0;
  // False at max_accounts_per_member, or if no AccountId is left.
  virtual bool can_open_account(std::string_view member) const = 0;
  // Requires can_open_account, and that the account does not exist.
  virtual void add_account(std::string_view name, std::string_view currency) = 0;
  // Adds 1 to both sequence numbers too. Requires two accounts of one currency, and that no balance
  // overflows.
  virtual void move_money(AccountId debtor, AccountId creditor, int64_t amount_minor) = 0;

  // Requires that ledger/ledger_tables.h lists Record.
  template <typename Record>
  KeyedTable<Record>& get_table() {
    return dynamic_cast<KeyedTable<Record>&>(get_any_table(Record::table_number));
  }

 private:
  virtual AnyKeyedTable& get_any_table(TableNumber table_number) = 0;
};

}  // namespace lemark
