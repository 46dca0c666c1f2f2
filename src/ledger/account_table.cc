#include "ledger/account_table.h"

#include <xxhash.h>

#include <set>

#include "common/error.h"

namespace lemark {

uint64_t compute_account_hash(uint64_t hash_seed, std::string_view name, std::string_view currency) {
  uint64_t currency_code = 0;
  for (const char character : currency) currency_code = currency_code << 8 | static_cast<uint8_t>(character);
  return XXH3_64bits_withSeed(name.data(), name.size(), hash_seed * (2 * currency_code + 1));
}

AccountId AccountTable::append_unindexed_account(std::string_view name, std::string_view currency,
                                                 AccountBalance balance) {
  LEMARK_CHECK(name.size() <= max_account_name_bytes && currency.size() == Account::currency_bytes,
               "account name '{}' or currency '{}' has an invalid size", name, currency);
  Account account{.current = balance, .committed = balance};
  account.name_size = static_cast<uint8_t>(name.copy(account.name.data(), name.size()));
  currency.copy(account.currency.data(), currency.size());
  const auto [entry, is_new_owner] =
      owner_indexes_.try_emplace(std::string(get_account_owner(name)), static_cast<uint32_t>(owners_.size()));
  Owner& owner = is_new_owner ? owners_.emplace_back() : owners_[entry->second];
  owner.set_field(&Owner::account_count, owner.account_count + 1);
  account.owner_index = entry->second;
  const uint64_t hash = hash_account(name, currency);
  account.checksum = hash + account.sum_fields();
  const auto id = static_cast<AccountId>(accounts_.size());
  accounts_.append_element(account);
  return id;
}

AccountId AccountTable::add_account(std::string_view name, std::string_view currency) {
  const AccountId id = append_unindexed_account(name, currency, {});
  index_.insert_position(accounts_[id].get_hash(), id);
  return id;
}

void AccountTable::index_all_accounts() {
  constexpr size_t prefetch_distance = 16;
  for (AccountId id = 0; id < accounts_.size(); ++id) {
    if (id + prefetch_distance < accounts_.size())
      index_.prefetch_slot(accounts_[id + prefetch_distance].get_hash());
    index_.insert_position(accounts_[id].get_hash(), id);
  }
}

size_t AccountTable::get_owned_account_count(std::string_view member) const {
  const auto found = owner_indexes_.find(member);
  if (found == owner_indexes_.end()) return 0;
  owners_[found->second].verify_checksum();
  return owners_[found->second].account_count;
}

void AccountTable::truncate_to(size_t account_count) {
  while (accounts_.size() > account_count) {
    const auto id = static_cast<AccountId>(accounts_.size() - 1);
    verify_account(id);
    index_.erase_position(hash_account(accounts_[id].get_name(), accounts_[id].get_currency()), id);
    Owner& owner = owners_[accounts_[id].owner_index];
    owner.set_field(&Owner::account_count, owner.account_count - 1);
    accounts_.remove_last_element();
  }
}

void AccountTable::revert_movement(const Movement& movement) {
  accounts_[movement.debtor].add_to_current(movement.amount_minor, -1);
  accounts_[movement.creditor].add_to_current(-movement.amount_minor, -1);
}

void AccountTable::apply_configuration(const Configuration& configuration) {
  for (const AccountId id : std::exchange(capped_accounts_, {})) {
    if (id < accounts_.size()) accounts_[id].set_debit_cap(0);  // A rollback may have removed it.
  }
  std::set<std::string_view> active_members;
  for (const MemberRecord& member : configuration.members) {
    if (!member.is_suspended) active_members.insert(member.name);
    for (const DebitCap& cap : member.debit_caps) {
      AccountId id = find_account(member.name, cap.currency);
      if (id == no_account) id = add_account(member.name, cap.currency);
      accounts_[id].set_debit_cap(cap.amount_minor);
      capped_accounts_.push_back(id);
    }
  }
  for (const auto& [name, index] : owner_indexes_) {
    owners_[index].set_field(&Owner::blocked_flag, active_members.contains(name) ? 0 : 1);
  }
}

void AccountTable::verify_account(AccountId id) const {
  const Account& account = accounts_[id];
  require_intact(
      account.name_size <= account.name.size() &&
          account.checksum == hash_account(account.get_name(), account.get_currency()) + account.sum_fields(),
      "an account");
}

void AccountTable::scrub_memory(uint64_t step_number) const {
  const ScrubRange range(step_number, accounts_.size());
  for (size_t id = range.begin; id < range.end; ++id) verify_account(id);
  for (const Owner& owner : owners_) owner.verify_checksum();
  index_.scrub_memory(step_number);
}

}  // namespace lemark
