#pragma once

#include <cstring>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "ledger/chunked_array.h"
#include "ledger/hash_index.h"
#include "operations/operation_state.h"
#include "receipt/batch.h"
#include "receipt/configuration.h"

namespace lemark {

constexpr AccountId no_account = HashIndex::no_position;

struct AccountBalance {
  int64_t balance_minor = 0;
  uint64_t sequence = 0;

  void add_difference(int64_t amount_minor, int64_t sequence_count) {
    balance_minor += amount_minor;
    sequence += sequence_count;
  }
};

// One settled transfer. Its record serves rollback, the committed balances and snapshots.
struct Movement {
  AccountId debtor = 0;
  AccountId creditor = 0;
  int64_t amount_minor = 0;
};

// Two cache lines.
struct alignas(64) Account {
  static constexpr size_t currency_bytes = 3;

  AccountBalance current;
  AccountBalance committed;
  uint64_t debit_cap_minor = 0;
  uint64_t checksum = 0;  // AccountTable::hash_account plus sum_fields.
  uint32_t owner_index = 0;
  uint8_t name_size = 0;
  std::array<char, currency_bytes> currency{};
  std::array<char, max_account_name_bytes> name{};

  std::string_view get_name() const { return {name.data(), name_size}; }
  std::string_view get_currency() const { return {currency.data(), currency.size()}; }
  uint64_t sum_fields() const {
    return sum_words(current.balance_minor, current.sequence, committed.balance_minor, committed.sequence,
                     debit_cap_minor, owner_index);
  }
  uint64_t get_hash() const { return checksum - sum_fields(); }
  void add_to_current(int64_t amount_minor, int64_t sequence_count) {
    current.add_difference(amount_minor, sequence_count);
    checksum += sum_words(amount_minor, sequence_count);
  }
  void add_to_committed(int64_t amount_minor) {
    committed.add_difference(amount_minor, 1);
    checksum += sum_words(amount_minor, 1);
  }
  void set_debit_cap(uint64_t cap_minor) {
    checksum += cap_minor - debit_cap_minor;
    debit_cap_minor = cap_minor;
  }
};
static_assert(sizeof(Account) == 128);

uint64_t compute_account_hash(uint64_t hash_seed, std::string_view name, std::string_view currency);

// A method that meets a corrupt account throws MemoryCorruption.
class AccountTable {
 public:
  explicit AccountTable(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  uint64_t get_hash_seed() const { return hash_seed_; }
  uint64_t hash_account(std::string_view name, std::string_view currency) const {
    return compute_account_hash(hash_seed_, name, currency);
  }
  // `hash` is hash_account(name, currency). Returns an account that matches its checksum, or no_account.
  AccountId find_account(uint64_t hash, std::string_view name, std::string_view currency) const {
    return index_.find_position(hash, [&](AccountId id) {
      if (id >= accounts_.size()) return false;
      const Account& account = accounts_[id];
      if (account.checksum == hash + account.sum_fields() && account.get_name() == name &&
          currency.size() == Account::currency_bytes &&
          std::memcmp(account.currency.data(), currency.data(), Account::currency_bytes) == 0) {
        return true;
      }
      verify_account(id);
      return false;
    });
  }
  AccountId find_account(std::string_view name, std::string_view currency) const {
    return find_account(hash_account(name, currency), name, currency);
  }
  // The two cache misses of find_account, to be started in this order.
  void prefetch_slot(uint64_t hash, PrefetchList& list) const { index_.prefetch_slot(hash, list); }
  void prefetch_account(uint64_t hash, PrefetchList& list) const {
    const AccountId id = index_.find_position(hash, [](AccountId) { return true; });
    if (id < accounts_.size()) list.add_object(accounts_[id]);
  }

  // Requires that the account does not exist.
  AccountId add_account(std::string_view name, std::string_view currency);
  // add_account in two steps, for filling an empty table. The second overlaps its cache misses.
  AccountId append_unindexed_account(std::string_view name, std::string_view currency,
                                     AccountBalance balance);
  void index_all_accounts();
  // Removes the newest accounts.
  void truncate_to(size_t account_count);
  void apply_movement(const Movement& movement) {
    accounts_[movement.debtor].add_to_current(-movement.amount_minor, 1);
    accounts_[movement.creditor].add_to_current(movement.amount_minor, 1);
  }
  void revert_movement(const Movement& movement);
  void prefetch_movement(const Movement& movement) const {
    prefetch_address(&accounts_[movement.debtor]);
    prefetch_address(&accounts_[movement.creditor]);
  }
  void commit_movement(const Movement& movement) {
    accounts_[movement.debtor].add_to_committed(-movement.amount_minor);
    accounts_[movement.creditor].add_to_committed(movement.amount_minor);
  }
  // Creates missing settlement accounts, and takes the debit caps and the blocked owners from
  // `configuration`. Its time depends on the number of members, not of accounts.
  void apply_configuration(const Configuration& configuration);

  const Account& get_account(AccountId id) const { return accounts_[id]; }
  size_t get_account_count() const { return accounts_.size(); }
  size_t get_owned_account_count(std::string_view member) const;
  // True if the account's owner is suspended or removed.
  bool is_blocked(const Account& account) const {
    const Owner& owner = owners_[account.owner_index];
    owner.verify_checksum();
    return owner.blocked_flag != 0;
  }

  void verify_account(AccountId id) const;
  // Checks a bounded part of the table, and with consecutive values of `step_number` all of it.
  void scrub_memory(uint64_t step_number) const;

 private:
  struct Owner {
    uint64_t account_count = 0;
    uint64_t blocked_flag = 0;
    uint64_t checksum = 0;

    void verify_checksum() const {
      require_intact(checksum == account_count + blocked_flag, "an account owner");
    }
    void set_field(uint64_t Owner::*field, uint64_t value) {
      checksum += value - std::exchange(this->*field, value);
    }
  };

  uint64_t hash_seed_;
  HashIndex index_;
  ChunkedArray<Account> accounts_;
  std::vector<Owner> owners_;
  std::map<std::string, uint32_t, std::less<>> owner_indexes_;
  std::vector<AccountId> capped_accounts_;  // Those with a debit cap in the configuration.
};

}  // namespace lemark
