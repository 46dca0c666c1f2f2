#include "ledger/open_payment_table.h"

#include "common/sort_unique.h"
#include "ledger/netting.h"

namespace lemark {
namespace {

std::pair<Timestamp, LogIndex> get_end_order(const OpenPayment& payment) {
  return {payment.cancelled_flag != 0 ? 0 : payment.expires_at, payment.index};
}

bool is_from_settlement_account(const OpenPayment& payment) {
  return payment.debtor_account.get_view() == payment.get_member();
}

std::pair<std::string, std::string> get_settlement_order(const OpenPayment& payment) {
  return {std::string(payment.currency.get_view()), std::string(payment.get_member())};
}

}  // namespace

const OpenPayment& OpenPaymentTable::get_record(const RecordKey& key) const {
  const OpenPayment* payment = find_record(key);
  require_intact(payment != nullptr, "an index of the open payments");
  return *payment;
}

OpenPaymentTable::Change& OpenPaymentTable::begin_change(const RecordKey& key) {
  Change& change = uncommitted_changes_.emplace_back(Change{get_savepoint(), key});
  ChangeList& changes = changes_by_key_[key];
  change.previous_change = std::exchange(changes.last, &change);
  (change.previous_change != nullptr ? change.previous_change->next_change : changes.first) = &change;
  if (const OpenPayment* previous = find_record(key)) remove_from_indexes(change.previous.emplace(*previous));
  return change;
}

void OpenPaymentTable::unlink_change(const Change& change) {
  const auto entry = changes_by_key_.find(change.key);
  require_intact(entry != changes_by_key_.end(), "an index of the open payments");
  auto& [first, last] = entry->second;
  (change.previous_change != nullptr ? change.previous_change->next_change : first) = change.next_change;
  (change.next_change != nullptr ? change.next_change->previous_change : last) = change.previous_change;
  if (first == nullptr) changes_by_key_.erase(entry);
}

void OpenPaymentTable::update_committed_keys(const Change& change) {
  if (change.previous) {
    const auto entry = committed_keys_.find(change.previous->get_member());
    require_intact(entry != committed_keys_.end() && entry->second.erase(change.previous->index) == 1,
                   "an index of the open payments");
    if (entry->second.empty()) committed_keys_.erase(entry);
  }
  if (!change.member.empty()) committed_keys_[change.member].emplace(change.index, change.key);
}

void OpenPaymentTable::store_record(const OpenPayment& payment) {
  Change& change = begin_change(payment.key);
  change.member = payment.get_member();
  change.index = payment.index;
  add_to_indexes(payment);
  records_.store_record(payment);
}

void OpenPaymentTable::erase_record(const RecordKey& key) {
  begin_change(key);
  records_.erase_record(key);
}

void OpenPaymentTable::AccountQueue::set_head(const OpenPayment& payment) {
  position = payment.position;
  amount_minor = payment.amount_minor;
  expires_at = payment.expires_at;
  creditor_id = payment.creditor_id;
}

void OpenPaymentTable::add_to_indexes(const OpenPayment& payment) {
  ++payment_count_;
  const auto member = members_.try_emplace(std::string(payment.get_member())).first;
  auto& [name, indexes] = *member;
  indexes.by_index.emplace(payment.index, payment.key);
  if (!indexes.by_end_time.empty()) end_times_.erase({indexes.by_end_time.begin()->first.first, name});
  indexes.by_end_time.emplace(get_end_order(payment), payment.key);
  end_times_.emplace(indexes.by_end_time.begin()->first.first, name);
  if (payment.cancelled_flag != 0) return;
  const auto [entry, is_new] = queues_.try_emplace(payment.debtor_id);
  AccountQueue& queue = entry->second;
  queue.member = member;
  queue.payments.emplace(std::pair(payment.priority, payment.position), payment.key);
  if (queue.payments.begin()->second == payment.key) queue.set_head(payment);
  if (is_new && is_from_settlement_account(payment))
    settlement_queues_.emplace(get_settlement_order(payment), payment.debtor_id);
  mark_account(payment.debtor_id);
}

void OpenPaymentTable::remove_from_indexes(const OpenPayment& payment) {
  --payment_count_;
  const auto member = members_.find(payment.get_member());
  require_intact(member != members_.end(), "an index of the open payments");
  auto& [name, indexes] = *member;
  end_times_.erase({indexes.by_end_time.begin()->first.first, name});
  require_intact(
      indexes.by_index.erase(payment.index) == 1 && indexes.by_end_time.erase(get_end_order(payment)) == 1,
      "an index of the open payments");
  indexes.marked_heads.erase(payment.position);
  if (indexes.by_index.empty()) {
    active_members_.erase(name);
    members_.erase(member);
  } else {
    end_times_.emplace(indexes.by_end_time.begin()->first.first, name);
    // The rollback of an opening can end a pause.
    active_members_.insert(name);
  }
  if (payment.cancelled_flag != 0) return;
  AccountQueue& queue = queues_[payment.debtor_id];
  require_intact(queue.payments.erase({payment.priority, payment.position}) == 1, "the queue of an account");
  if (!queue.payments.empty()) {
    if (queue.position == payment.position) queue.set_head(get_record(queue.payments.begin()->second));
    return mark_account(payment.debtor_id);
  }
  queues_.erase(payment.debtor_id);
  marked_accounts_.erase(payment.debtor_id);
  if (is_from_settlement_account(payment)) settlement_queues_.erase(get_settlement_order(payment));
}

void OpenPaymentTable::roll_back_to(const Savepoint& savepoint) {
  std::vector<RecordKey> keys;
  for (; !uncommitted_changes_.empty() && uncommitted_changes_.back().savepoint >= savepoint;
       uncommitted_changes_.pop_back()) {
    keys.push_back(uncommitted_changes_.back().key);
    unlink_change(uncommitted_changes_.back());
  }
  sort_unique(keys);
  for (const RecordKey& key : keys) {
    if (const OpenPayment* payment = find_record(key)) remove_from_indexes(*payment);
  }
  records_.roll_back_to(savepoint);
  for (const RecordKey& key : keys) {
    if (const OpenPayment* payment = find_record(key)) add_to_indexes(*payment);
  }
}

void OpenPaymentTable::commit_through(const Savepoint& savepoint) {
  while (!uncommitted_changes_.empty() && uncommitted_changes_.front().savepoint < savepoint) {
    update_committed_keys(uncommitted_changes_.front());
    unlink_change(uncommitted_changes_.front());
    uncommitted_changes_.pop_front();
  }
  records_.commit_through(savepoint);
}

void OpenPaymentTable::restore_records(ByteView encoded) {
  records_.restore_records(encoded);
  mark_all_accounts();
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    OpenPayment payment;
    std::memcpy(&payment, reader.read_raw(sizeof payment).data(), sizeof payment);
    add_to_indexes(payment);
    committed_keys_[std::string(payment.get_member())].emplace(payment.index, payment.key);
  }
}

size_t OpenPaymentTable::count_payments(std::string_view member) const {
  const auto entry = members_.find(member);
  return entry == members_.end() ? 0 : entry->second.by_index.size();
}

std::optional<std::string> OpenPaymentTable::find_next_member(std::string_view previous_member) const {
  const auto entry = members_.upper_bound(previous_member);
  return entry == members_.end() ? std::nullopt : std::optional(entry->first);
}

const OpenPaymentTable::Queue* OpenPaymentTable::find_queue(AccountId account) const {
  const auto entry = queues_.find(account);
  return entry == queues_.end() ? nullptr : &entry->second.payments;
}

const OpenPayment* OpenPaymentTable::find_ended_payment(std::string_view member,
                                                        Timestamp ledger_time) const {
  const auto entry = members_.find(member);
  if (entry == members_.end()) return nullptr;
  const auto& [order, key] = *entry->second.by_end_time.begin();
  return order.first < ledger_time ? &get_record(key) : nullptr;
}

void OpenPaymentTable::mark_settlement_accounts() {
  for (const auto& [order, account] : settlement_queues_) marked_accounts_.insert(account);
}

bool OpenPaymentTable::can_end_head(AccountId account, const AccountQueue& queue,
                                    const AccountTable& accounts, Timestamp clock_time) {
  accounts.verify_account(account);
  const Account& debtor = accounts.get_account(account);
  if (accounts.is_blocked(debtor) || accounts.is_blocked(accounts.get_account(queue.creditor_id)))
    return true;
  const WideAmount balance_minor = WideAmount{debtor.current.balance_minor} - queue.amount_minor;
  if (balance_minor + debtor.debit_cap_minor < 0 || balance_minor < INT64_MIN) return false;
  if (queue.expires_at >= clock_time) return true;
  max_held_expiry_ = std::max(max_held_expiry_, queue.expires_at);
  return false;
}

void OpenPaymentTable::update_marked_heads(const AccountTable& accounts, Timestamp clock_time) {
  const auto update_head = [&](AccountId account, const AccountQueue& queue) {
    if (!can_end_head(account, queue, accounts, clock_time)) return;
    queue.member->second.marked_heads.emplace(queue.position, account);
    active_members_.insert(queue.member->first);
  };
  if (std::exchange(are_all_accounts_marked_, false) ||
      (max_held_expiry_ != 0 && max_held_expiry_ >= clock_time)) {
    max_held_expiry_ = 0;
    for (const auto& [account, queue] : queues_) update_head(account, queue);
  } else {
    for (const AccountId account : marked_accounts_) update_head(account, queues_.at(account));
  }
  marked_accounts_.clear();
}

const OpenPayment* OpenPaymentTable::find_marked_head(std::string_view member, const AccountTable& accounts,
                                                      Timestamp clock_time) {
  const auto entry = members_.find(member);
  if (entry == members_.end()) return nullptr;
  for (auto& heads = entry->second.marked_heads; !heads.empty(); heads.erase(heads.begin())) {
    const auto [position, account] = *heads.begin();
    const AccountQueue& queue = queues_.at(account);
    if (queue.position == position && can_end_head(account, queue, accounts, clock_time))
      return &get_record(queue.payments.begin()->second);
  }
  return nullptr;
}

void OpenPaymentTable::activate_members_with_ended_payments(Timestamp ledger_time) {
  for (auto entry = end_times_.begin(); entry != end_times_.end() && entry->first < ledger_time; ++entry)
    active_members_.insert(entry->second);
}

void OpenPaymentTable::activate_member(std::string_view member) {
  if (const auto entry = members_.find(member); entry != members_.end()) active_members_.insert(entry->first);
}

std::optional<std::string> OpenPaymentTable::find_next_active_member(std::string_view previous_member) const {
  const auto entry = active_members_.upper_bound(previous_member);
  return entry == active_members_.end() ? std::nullopt : std::optional<std::string>(*entry);
}

std::optional<OpenPayment> OpenPaymentTable::find_committed_record(const RecordKey& key) const {
  if (const auto entry = changes_by_key_.find(key); entry != changes_by_key_.end())
    return entry->second.first->previous;
  const OpenPayment* payment = find_record(key);
  return payment != nullptr ? std::optional(*payment) : std::nullopt;
}

std::vector<OpenPayment> OpenPaymentTable::list_committed_records(std::string_view member,
                                                                  LogIndex after_index,
                                                                  size_t max_count) const {
  std::vector<OpenPayment> payments;
  const auto member_entry = committed_keys_.find(member);
  if (member_entry == committed_keys_.end()) return payments;
  const auto& keys = member_entry->second;
  for (auto entry = keys.upper_bound(after_index); entry != keys.end() && payments.size() < max_count;
       ++entry) {
    const std::optional<OpenPayment> payment = find_committed_record(entry->second);
    require_intact(payment.has_value(), "an index of the open payments");
    payments.push_back(payment.value());
  }
  return payments;
}

}  // namespace lemark
