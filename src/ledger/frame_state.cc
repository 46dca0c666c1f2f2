#include "ledger/frame_state.h"

namespace lemark {

FrameSavepoint FrameState::get_savepoint() const {
  return {accounts_.get_account_count(), movements_.size(), tables_.get_savepoints()};
}

void FrameState::roll_back_to(const FrameSavepoint& savepoint) {
  LEMARK_CHECK(savepoint.movement_count <= movements_.size(),
               "the savepoint has {} movements, and the frame {}", savepoint.movement_count,
               movements_.size());
  for (; movements_.size() > savepoint.movement_count; movements_.pop_back()) {
    accounts_.revert_movement(movements_.back());
    tables_.resident.get_table<OpenPayment>().mark_account(movements_.back().debtor);
  }
  accounts_.truncate_to(savepoint.account_count);
  tables_.roll_back_to(savepoint.tables);
}

bool FrameState::has_currency(std::string_view code) {
  if (code.size() == last_currency_.size() &&
      std::memcmp(code.data(), last_currency_.data(), last_currency_.size()) == 0)
    return true;
  if (configuration_.find_currency(code) == nullptr) return false;
  code.copy(last_currency_.data(), last_currency_.size());
  return true;
}

// Inlining the lookup offsets the virtual calls of each transfer (journal/one-file-per-operation.md).
[[gnu::flatten]] std::optional<AccountView> FrameState::find_account(const HashedAccountName& account,
                                                                     std::string_view currency) const {
  const AccountId id = accounts_.find_account(account.hash, account.name, currency);
  if (id == no_account) return std::nullopt;
  const Account& found = accounts_.get_account(id);
  return AccountView{id, accounts_.is_blocked(found), found.current.balance_minor, found.current.sequence,
                     found.debit_cap_minor};
}

bool FrameState::can_open_account(std::string_view member) const {
  return accounts_.get_owned_account_count(member) < max_accounts_per_member &&
         accounts_.get_account_count() < no_account;
}

void FrameState::add_account(std::string_view name, std::string_view currency) {
  accounts_.add_account(name, currency);
}

void FrameState::move_money(AccountId debtor, AccountId creditor, int64_t amount_minor) {
  const Movement movement{debtor, creditor, amount_minor};
  accounts_.apply_movement(movement);
  movements_.push_back(movement);
}

AnyKeyedTable& FrameState::get_any_table(TableNumber table_number) {
  AnyKeyedTable* found = nullptr;
  tables_.resident.visit_table(table_number, [&](AnyKeyedTable& table) { found = &table; });
  LEMARK_CHECK(found != nullptr, "ResidentTables does not list table {}", table_number);
  return *found;
}

}  // namespace lemark
