#pragma once

#include <map>
#include <string>
#include <string_view>

#include "ledger/chunked_array.h"
#include "ledger/hash_index.h"
#include "receipt/batch.h"

namespace lemark {

// Accounts are numbered in the order of their creation.
using AccountId = uint32_t;
constexpr AccountId no_account = HashIndex::no_position;

// A member that owns this many accounts, in all currencies, opens no more. It is an execution rule, so every
// replica and auditor must use the same value.
constexpr size_t max_accounts_per_member = size_t{1} << 20;

struct AccountBalance {
  int64_t balance_minor = 0;
  uint64_t sequence = 0;
};

// One settled transfer. Its record serves rollback, the committed balances and snapshots.
struct Movement {
  AccountId debtor = 0;
  AccountId creditor = 0;
  int64_t amount_minor = 0;
};

inline void apply_movement(const Movement& movement, AccountBalance& debtor, AccountBalance& creditor) {
  debtor.balance_minor -= movement.amount_minor;
  ++debtor.sequence;
  creditor.balance_minor += movement.amount_minor;
  ++creditor.sequence;
}

// Two cache lines.
struct alignas(64) Account {
  static constexpr size_t currency_bytes = 3;

  AccountBalance current;
  AccountBalance committed;
  uint64_t debit_cap_minor = 0;
  bool is_blocked = false;
  uint8_t name_size = 0;
  std::array<char, currency_bytes> currency{};
  std::array<char, max_account_name_bytes> name{};

  std::string_view get_name() const { return {name.data(), name_size}; }
  std::string_view get_currency() const { return {currency.data(), currency.size()}; }
};

class AccountTable {
 public:
  explicit AccountTable(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  uint64_t hash_account(std::string_view name, std::string_view currency) const;
  // `hash` is hash_account(name, currency). Returns no_account if there is none.
  AccountId find_account(uint64_t hash, std::string_view name, std::string_view currency) const {
    return index_.find_position(hash, [&](AccountId id) {
      return accounts_[id].get_name() == name && accounts_[id].get_currency() == currency;
    });
  }
  AccountId find_account(std::string_view name, std::string_view currency) const {
    return find_account(hash_account(name, currency), name, currency);
  }
  // The two cache misses of find_account, to be started in this order.
  void prefetch_slot(uint64_t hash) const { index_.prefetch_slot(hash); }
  void prefetch_account(uint64_t hash) const {
    const AccountId id = index_.find_position(hash, [](AccountId) { return true; });
    if (id == no_account) return;
    prefetch_address(&accounts_[id]);
    prefetch_address(&accounts_[id].name.back());
  }

  // Requires that the account does not exist.
  AccountId add_account(std::string_view name, std::string_view currency);
  // Removes the newest accounts.
  void truncate_to(size_t account_count);
  void revert_movement(const Movement& movement);

  Account& get_account(AccountId id) { return accounts_[id]; }
  const Account& get_account(AccountId id) const { return accounts_[id]; }
  size_t get_account_count() const { return accounts_.size(); }
  size_t get_owned_account_count(std::string_view member) const;

 private:
  uint64_t hash_seed_;
  HashIndex index_;
  ChunkedArray<Account> accounts_;
  std::map<std::string, size_t, std::less<>> account_counts_by_owner_;
};

}  // namespace lemark
