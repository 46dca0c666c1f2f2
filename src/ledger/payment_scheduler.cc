#include "ledger/payment_scheduler.h"

#include "common/codec.h"
#include "receipt/entry_configurations.h"

namespace lemark {
namespace {

// A term's number is about the time of the last disaster recovery in milliseconds, which is below 2^42. So
// the result differs from the ID of each earlier pause, also on a branch that a recovery has discarded.
uint64_t compute_renewed_pause_id(Term term, LogIndex index) {
  return term.get_number() + ((index % ((1U << 22) - 1) + 1) << 42);
}

}  // namespace

TransferFields get_transfer_fields(const OpenPayment& payment) {
  return {payment.get_member(),
          Operation::transfer,
          payment.reference.get_view(),
          payment.created_at,
          payment.debtor_account.get_view(),
          payment.creditor_account.get_view(),
          payment.amount_minor,
          payment.currency.get_view(),
          payment.payload_digest};
}

ExecutionResult PaymentScheduler::enter_payment(const PreparedTransfer& transfer) {
  const BatchItem& item = *transfer.item;
  const Priority priority = item.condition.options.value().priority;
  OperationFields fields = transfer.fields;
  const AccountId debtor_id =
      accounts_.find_account(fields.debtor_account.hash, fields.debtor_account.name, fields.currency);
  if (const OpenPaymentTable::Queue* queue = payments_.find_queue(debtor_id))
    fields.is_behind_queue = queue->begin()->first.first <= std::min(priority, Priority::high);
  const bool may_be_lost =
      has_version_5_recovery() && item.fields.created_at <= finality_.max_lost_created_at;
  fields.is_behind_queue |= may_be_lost || (has_version_5_recovery() && is_paused(fields.member));
  const ExecutionResult result = execute_operation(state_, fields);
  if (result.outcome != Outcome::insufficient_funds) return result;

  const LogIndex index = state_.get_entry().index;
  const OpenPayment payment{
      .key = get_payment_key(item.transfer_digest),
      .index = index,
      .position = index,
      .opened_at = ledger_time_,
      .expires_at = item.condition.deadline.value_or(ledger_time_ + default_payment_lifetime.count()),
      .created_at = item.fields.created_at,
      .amount_minor = fields.amount_minor,
      .debtor_id = debtor_id,
      .creditor_id =
          accounts_.find_account(fields.creditor_account.hash, fields.creditor_account.name, fields.currency),
      .payload_digest = item.fields.payload_digest,
      .signature_commitment = *transfer.batch->signature_commitment,
      .reference = RecordText<max_reference_bytes>::from_view(item.fields.reference),
      .debtor_account = RecordText<max_account_name_bytes>::from_view(fields.debtor_account.name),
      .creditor_account = RecordText<max_account_name_bytes>::from_view(fields.creditor_account.name),
      .currency = RecordText<Account::currency_bytes>::from_view(fields.currency),
      .priority = priority};
  // A member could construct two transfers whose digests share a key.
  if (payments_.count_payments(fields.member) >= tables_.limits.open_payment_count ||
      payment.exceeds_max_lifetime() || payments_.find_record(payment.key) != nullptr)
    return {Outcome::queue_limit_reached};
  if (may_be_lost) {
    pause_member(fields.member, compute_renewed_pause_id(term_, index));
  } else if (payments_.count_payments(fields.member) == 0) {
    const RecordKey queue_key = compute_queue_key(fields.member);
    if (member_queues_.find_record(queue_key) == nullptr) member_queues_.store_record({queue_key});
  }
  payments_.store_record(payment);
  return {Outcome::queued};
}

ExecutionResult PaymentScheduler::resume_member(const OperationFields& command) {
  payments_.activate_member(command.member);
  const ExecutionResult result = execute_operation(state_, command);
  // The time of a recovery can be that of a slow clock. A member's command shows that of a second one.
  if (result.outcome == Outcome::settled && std::exchange(finality_.awaits_resumption, false))
    finality_.max_lost_created_at = std::max(finality_.max_lost_created_at, ledger_time_);
  return result;
}

void PaymentScheduler::apply_configuration(const Configuration& previous, const Configuration& next,
                                           Timestamp retention_horizon) {
  // The lost entries may have had the same change, and then payments of these members.
  if (has_version_5_recovery() && finality_.max_lost_created_at >= retention_horizon &&
      next.rules_version >= queue_rules_version) {
    for (const MemberRecord& member : next.members) {
      if (previous.rules_version < queue_rules_version || previous.find_member(member.name) == nullptr)
        pause_member(member.name, term_.get_number());
    }
  }
  const auto has_same_state = [](const MemberRecord& first, const MemberRecord& second) {
    return first.name == second.name && first.is_suspended == second.is_suspended;
  };
  // Only settlement accounts have debit caps.
  if (std::ranges::equal(previous.members, next.members, has_same_state))
    return payments_.mark_settlement_accounts();
  payments_.mark_all_accounts();
}

void PaymentScheduler::pause_members(const Configuration& configuration) {
  const uint64_t pause_id = term_.get_number();
  if (has_version_5_recovery() && configuration.rules_version >= queue_rules_version) {
    for (const MemberRecord& member : configuration.members) pause_member(member.name, pause_id);
  }
  for (auto member = payments_.find_next_member({}); member; member = payments_.find_next_member(*member))
    pause_member(*member, pause_id);
}

void PaymentScheduler::pause_member(std::string_view member, uint64_t pause_id) {
  const RecordKey key = compute_queue_key(member);
  const MemberQueue* previous = member_queues_.find_record(key);
  replaced_queues_.push_back(previous != nullptr ? *previous : MemberQueue{key});
  member_queues_.store_record({key, pause_id});
}

bool PaymentScheduler::is_paused(std::string_view member) const {
  const MemberQueue* queue = member_queues_.find_record(compute_queue_key(member));
  return queue != nullptr && queue->is_paused_at();
}

PaymentScheduler::Run PaymentScheduler::run_scheduler(LogIndex first_index, const SaltKey& salt_key,
                                                      Timestamp clock_time,
                                                      const ConfigurationHistory& history) && {
  history_ = &history;
  clock_time_ = clock_time;
  first_index_ = first_index;
  salt_key_ = salt_key;
  payments_.activate_members_with_ended_payments(ledger_time_);
  payments_.update_marked_heads(accounts_, clock_time_);
  // A round is never cut short, so each member has a step in each run, and no cursor is needed.
  do {
    run_.has_backlog = false;
    for (auto member = payments_.find_next_active_member({}); member;
         member = payments_.find_next_active_member(*member)) {
      if (try_take_step(*member)) {
        run_.has_backlog = true;
        payments_.update_marked_heads(accounts_, clock_time_);
      } else {
        payments_.deactivate_member(*member);
      }
    }
  } while (run_.has_backlog && run_.entries.size() < tables_.limits.scheduler_step_count);
  run_netting_pass();
  return std::move(run_);
}

bool PaymentScheduler::try_take_step(std::string_view member) {
  if (const OpenPayment* payment = payments_.find_ended_payment(member, ledger_time_)) {
    end_payment(*payment, {payment->cancelled_flag != 0 ? Outcome::cancelled : Outcome::insufficient_funds});
    return true;
  }
  const OpenPayment* head = payments_.find_marked_head(member, accounts_, clock_time_);
  // A suspended member can neither cancel nor resume, so its payments are rejected despite a pause.
  if (head == nullptr || (is_paused(member) && !is_blocked(head->debtor_id))) return false;
  const ExecutionResult result = settle_payment(*head);
  require_intact(result.outcome != Outcome::insufficient_funds, "the head of a queue");
  end_payment(*head, result);
  return true;
}

ExecutionResult PaymentScheduler::settle_payment(const OpenPayment& payment) {
  if (is_blocked(payment.debtor_id)) return {Outcome::blocked_account};
  const TransferFields fields = get_transfer_fields(payment);
  const auto hash_name = [&](std::string_view name) {
    return HashedAccountName{name, accounts_.hash_account(name, fields.currency)};
  };
  return execute_operation(
      state_, {fields.member, hash_name(fields.debtor_account), hash_name(fields.creditor_account),
               fields.currency, fields.amount_minor});
}

void PaymentScheduler::run_netting_pass() {
  const OpenPaymentTable::SettlementQueues& queues = payments_.get_settlement_queues();
  if (queues.empty()) return;
  ResidentTable<NettingCursor>& cursors = tables_.resident.get_table<NettingCursor>();
  const NettingCursor* stored_cursor = cursors.find_record(0);
  const NettingCursor cursor = stored_cursor != nullptr ? *stored_cursor : NettingCursor();
  const auto second =
      static_cast<uint64_t>(Duration(std::max(ledger_time_, clock_time_)) / std::chrono::seconds(1));
  if (second == cursor.second) return;
  // No member's name starts with '~'.
  const auto next_queue = queues.upper_bound({std::string(cursor.currency.get_view()), "~"});
  const std::string currency = (next_queue != queues.end() ? next_queue : queues.begin())->first.first;
  cursors.store_record({.second = second, .currency = RecordText<8>::from_view(currency)});

  for (const RecordKey& key : select_netted_payments(collect_candidates(currency))) {
    const OpenPayment& payment = payments_.get_record(key);
    state_.move_money(payment.debtor_id, payment.creditor_id, static_cast<int64_t>(payment.amount_minor));
    end_payment(payment, {Outcome::settled, accounts_.get_account(payment.debtor_id).current.sequence,
                          accounts_.get_account(payment.creditor_id).current.sequence});
    run_.has_backlog = true;
  }
}

std::vector<NettingAccount> PaymentScheduler::collect_candidates(const std::string& currency) const {
  std::vector<NettingAccount> accounts;
  // Each account's balance after only its debits, and after only its credits, so that no order overflows.
  std::vector<std::pair<WideAmount, WideAmount>> balance_ranges;
  absl::flat_hash_map<AccountId, size_t> offsets;
  const auto find_or_add_account = [&](AccountId id) {
    const auto [entry, is_new] = offsets.try_emplace(id, accounts.size());
    if (is_new) {
      accounts_.verify_account(id);
      const Account& account = accounts_.get_account(id);
      accounts.push_back({WideAmount{account.current.balance_minor} + account.debit_cap_minor});
      balance_ranges.emplace_back(account.current.balance_minor, account.current.balance_minor);
    }
    return entry->second;
  };
  struct QueueReader {
    size_t debtor = 0;
    OpenPaymentTable::Queue::const_iterator next;
    OpenPaymentTable::Queue::const_iterator end;
  };
  std::deque<QueueReader> readers;
  const OpenPaymentTable::SettlementQueues& queues = payments_.get_settlement_queues();
  for (auto entry = queues.lower_bound({currency, ""});
       entry != queues.end() && entry->first.first == currency; ++entry) {
    if (is_paused(entry->first.second) || is_blocked(entry->second)) continue;
    const OpenPaymentTable::Queue& queue = *payments_.find_queue(entry->second);
    readers.push_back({find_or_add_account(entry->second), queue.begin(), queue.end()});
  }
  for (size_t count = 0; !readers.empty() && count < tables_.limits.netting_candidate_count;
       readers.pop_front()) {
    const auto [debtor, next, end] = readers.front();
    const OpenPayment& payment = payments_.get_record(next->second);
    const size_t creditor = find_or_add_account(payment.creditor_id);
    if (payment.has_ended_by(std::max(ledger_time_, clock_time_)) || is_blocked(payment.creditor_id) ||
        balance_ranges[debtor].first - payment.amount_minor < INT64_MIN ||
        balance_ranges[creditor].second + payment.amount_minor > INT64_MAX)
      continue;
    balance_ranges[debtor].first -= payment.amount_minor;
    balance_ranges[creditor].second += payment.amount_minor;
    accounts[debtor].candidates.push_back(
        {payment.key, payment.amount_minor, creditor, payment.priority == Priority::normal});
    ++count;
    if (std::next(next) != end) readers.push_back({debtor, std::next(next), end});
  }
  return accounts;
}

void PaymentScheduler::end_payment(OpenPayment payment, const ExecutionResult& result) {
  const LogIndex index = first_index_ + run_.entries.size();
  TransferBody body{get_transfer_fields(payment), payment.signature_commitment, result};
  const bool has_count = history_->get_latest().rules_version >= configuration_count_rules_version;
  add_salt(body, salt_key_, index, has_count ? count_configurations_since(*history_, payment.index) : 0);
  run_.entries.emplace_back(encode_fields(body));
  payments_.erase_record(payment.key);
  if (result.outcome == Outcome::settled) payments_.mark_account(payment.creditor_id);
  // A pause of format version 4 ends with its last payment.
  if (!has_version_5_recovery() && payments_.count_payments(body.fields.member) == 0 &&
      is_paused(body.fields.member)) {
    MemberQueue queue = *member_queues_.find_record(compute_queue_key(body.fields.member));
    queue.resume_index = index;
    member_queues_.store_record(queue);
  }
}

}  // namespace lemark
