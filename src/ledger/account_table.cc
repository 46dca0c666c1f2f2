#include "ledger/account_table.h"

#include <xxhash.h>

#include "common/error.h"

namespace lemark {

uint64_t AccountTable::hash_account(std::string_view name, std::string_view currency) const {
  const uint64_t currency_seed = XXH3_64bits_withSeed(currency.data(), currency.size(), hash_seed_);
  return XXH3_64bits_withSeed(name.data(), name.size(), currency_seed);
}

AccountId AccountTable::add_account(std::string_view name, std::string_view currency) {
  LEMARK_CHECK(name.size() <= max_account_name_bytes && currency.size() == Account::currency_bytes,
               "account name '{}' or currency '{}' has an invalid size", name, currency);
  Account account;
  account.name_size = static_cast<uint8_t>(name.copy(account.name.data(), name.size()));
  currency.copy(account.currency.data(), currency.size());
  const auto id = static_cast<AccountId>(accounts_.size());
  accounts_.append_element(account);
  index_.insert_position(hash_account(name, currency), id);
  ++account_counts_by_owner_[std::string(get_account_owner(name))];
  return id;
}

size_t AccountTable::get_owned_account_count(std::string_view member) const {
  const auto found = account_counts_by_owner_.find(member);
  return found == account_counts_by_owner_.end() ? 0 : found->second;
}

void AccountTable::truncate_to(size_t account_count) {
  while (accounts_.size() > account_count) {
    const auto id = static_cast<AccountId>(accounts_.size() - 1);
    index_.erase_position(hash_account(accounts_[id].get_name(), accounts_[id].get_currency()), id);
    --account_counts_by_owner_.find(get_account_owner(accounts_[id].get_name()))->second;
    accounts_.remove_last_element();
  }
}

void AccountTable::revert_movement(const Movement& movement) {
  AccountBalance& debtor = accounts_[movement.debtor].current;
  AccountBalance& creditor = accounts_[movement.creditor].current;
  debtor.balance_minor += movement.amount_minor;
  --debtor.sequence;
  creditor.balance_minor -= movement.amount_minor;
  --creditor.sequence;
}

}  // namespace lemark
