#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <string>

#include "ledger/account_table.h"
#include "ledger/resident_table.h"
#include "operations/open_payment.h"

namespace lemark {

// The open payments, with the orders in which the scheduler and members read them.
//
// Only the records are replicated state. The indexes are a function of them, so a snapshot has none. The set
// of heads to examine is a superset of the heads that can end, so its excess affects no result. So is the
// set of active members, which lets a run of the scheduler skip those that can take no step.
class OpenPaymentTable final : public KeyedTable<OpenPayment> {
 public:
  // An account's payments that are not cancelled, by priority and position.
  using Queue = absl::btree_map<std::pair<Priority, LogIndex>, RecordKey>;
  // By currency and member.
  using SettlementQueues = std::map<std::pair<std::string, std::string>, AccountId>;

  explicit OpenPaymentTable(uint64_t hash_seed) : records_(hash_seed) {}

  const OpenPayment* find_record(const RecordKey& key) const override { return records_.find_record(key); }
  void store_record(const OpenPayment& payment) override;
  void erase_record(const RecordKey& key) override;
  // `key` is from an index. Throws MemoryCorruption if it has no record.
  const OpenPayment& get_record(const RecordKey& key) const;

  // As in ResidentTable.
  Savepoint get_savepoint() const { return records_.get_savepoint(); }
  void roll_back_to(const Savepoint& savepoint);
  void commit_through(const Savepoint& savepoint);
  void scrub_memory(uint64_t step_number) const { records_.scrub_memory(step_number); }
  TableDelta capture_delta() { return records_.capture_delta(); }
  void restore_records(ByteView encoded);

  // These include uncommitted changes. A returned pointer may be null, and is valid until the next change.
  size_t count_payments() const { return payment_count_; }
  size_t count_payments(std::string_view member) const;
  // The first member after `previous_member`, by name, that has an open payment.
  std::optional<std::string> find_next_member(std::string_view previous_member) const;
  const Queue* find_queue(AccountId account) const;
  const SettlementQueues& get_settlement_queues() const { return settlement_queues_; }
  // The member's first cancelled payment, or else its first that has expired by `ledger_time`.
  const OpenPayment* find_ended_payment(std::string_view member, Timestamp ledger_time) const;

  // Call one of these whenever the head of a queue may have become able to end. A change of a record implies
  // it.
  void mark_account(AccountId account) {
    if (!are_all_accounts_marked_ && queues_.contains(account)) marked_accounts_.insert(account);
  }
  void mark_settlement_accounts();
  // The next update_marked_heads then reads two accounts per queue, but no record.
  void mark_all_accounts() { are_all_accounts_marked_ = true; }
  // Marks the heads of the marked accounts that can end, and activates their members. A head that expires
  // before `clock_time` cannot settle.
  void update_marked_heads(const AccountTable& accounts, Timestamp clock_time);
  // Returns the member's marked head with the lowest position that can still end.
  const OpenPayment* find_marked_head(std::string_view member, const AccountTable& accounts,
                                      Timestamp clock_time);

  // Activates the members that have a cancelled payment, or one that has expired by `ledger_time`.
  void activate_members_with_ended_payments(Timestamp ledger_time);
  void activate_member(std::string_view member);
  void deactivate_member(std::string_view member) { active_members_.erase(member); }
  // The first active member after `previous_member`, by name.
  std::optional<std::string> find_next_active_member(std::string_view previous_member) const;

  std::optional<OpenPayment> find_committed_record(const RecordKey& key) const;
  // The first `max_count` committed payments of `member` whose index is above `after_index`, in that order.
  std::vector<OpenPayment> list_committed_records(std::string_view member, LogIndex after_index,
                                                  size_t max_count) const;

 private:
  struct MemberIndexes {
    absl::btree_map<LogIndex, RecordKey> by_index;
    absl::btree_map<std::pair<Timestamp, LogIndex>, RecordKey> by_end_time;
    absl::btree_map<LogIndex, AccountId> marked_heads;  // By position. Some may be heads no longer.
  };
  using Members = std::map<std::string, MemberIndexes, std::less<>>;
  struct AccountQueue {
    Queue payments;
    Members::iterator member;
    // These are copied from the first payment.
    LogIndex position = 0;
    uint64_t amount_minor = 0;
    Timestamp expires_at = 0;
    AccountId creditor_id = 0;

    void set_head(const OpenPayment& payment);
  };
  struct Change {
    Savepoint savepoint;  // Before the change.
    RecordKey key;
    std::optional<OpenPayment> previous;
    // Of the stored record. `member` is empty if the change erases the key.
    std::string member;
    LogIndex index = 0;
    // The adjacent uncommitted changes of `key`.
    Change* previous_change = nullptr;
    Change* next_change = nullptr;
  };
  struct ChangeList {
    Change* first = nullptr;
    Change* last = nullptr;
  };
  struct KeyHash {
    size_t operator()(const RecordKey& key) const {
      return absl::Hash<std::pair<uint64_t, uint64_t>>()({key.high, key.low});
    }
  };

  Change& begin_change(const RecordKey& key);
  void unlink_change(const Change& change);
  void update_committed_keys(const Change& change);
  void add_to_indexes(const OpenPayment& payment);
  void remove_from_indexes(const OpenPayment& payment);
  bool can_end_head(AccountId account, const AccountQueue& queue, const AccountTable& accounts,
                    Timestamp clock_time);

  ResidentTable<OpenPayment> records_;
  std::deque<Change> uncommitted_changes_;
  // With these two, the cost of a read does not depend on the number of uncommitted changes.
  absl::flat_hash_map<RecordKey, ChangeList, KeyHash> changes_by_key_;
  std::map<std::string, absl::btree_map<LogIndex, RecordKey>, std::less<>> committed_keys_;  // By member.
  size_t payment_count_ = 0;
  Members members_;  // None is empty, and no queue is. The views below point into its keys.
  absl::btree_set<std::pair<Timestamp, std::string_view>> end_times_;  // The first of each member.
  absl::btree_set<std::string_view> active_members_;
  absl::flat_hash_map<AccountId, AccountQueue> queues_;
  SettlementQueues settlement_queues_;
  absl::flat_hash_set<AccountId> marked_accounts_;  // Not yet in marked_heads.
  bool are_all_accounts_marked_ = false;
  Timestamp max_held_expiry_ = 0;  // Of the heads that have lost their marks only because of a clock_time.
};

template <>
struct TableSelector<OpenPayment> {
  using Table = OpenPaymentTable;
};

}  // namespace lemark
