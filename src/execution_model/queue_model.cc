#include "execution_model/queue_model.h"

#include <set>

#include "common/codec.h"

namespace lemark {
namespace {

constexpr Timestamp one_day = Timestamp{86'400} * 1'000'000;

std::string read_padded_text(ByteReader& reader, size_t byte_count) {
  const std::string_view text = to_string_view(reader.read_raw(byte_count));
  return std::string(text.substr(0, text.find('\0')));
}

std::string get_payer(std::string_view account) { return std::string(account.substr(0, account.find('/'))); }

NameKey hash_member_name(std::string_view member) {
  const Digest digest = compute_sha256({to_byte_view(member)});
  return ByteReader(digest).read_value<NameKey>();
}

}  // namespace

struct QueueModel::Run {
  Timestamp ledger_time = 0;
  Timestamp latest_time = 0;  // The later of ledger_time and the clock_time.
  bool keeps_pauses = false;
  const AccountReader& read_account;
  std::deque<FinalLeaf> leaves;

  WideInteger get_available(std::string_view name, std::string_view currency) const {
    const AccountTerms terms = read_account(name, currency);
    return WideInteger{terms.account->balance_minor} + terms.debit_cap_minor;
  }
  bool is_blocked(const Payment& payment) const {
    return read_account(payment.debtor, payment.currency).is_blocked ||
           read_account(payment.creditor, payment.currency).is_blocked;
  }
};

NameKey QueueModel::compute_payment_key(const TransferFields& fields) {
  const Digest digest = compute_transfer_digest(fields);
  return ByteReader(digest).read_value<NameKey>();
}

// The layouts are in docs/snapshots.md.
void QueueModel::restore_piece(ByteView piece) {
  ByteReader reader(piece);
  const auto table_number = reader.read_value<uint8_t>();
  while (table_number == 4 && !reader.get_remaining().empty()) {
    Payment payment;
    std::array<uint8_t, 8> unused{};
    Digest payload_digest{};
    reader.read_fields(payment.key, payment.index, payment.position, payment.opened_at, payment.expires_at,
                       /*created_at=*/unused, payment.amount_minor, /*account IDs=*/unused, payload_digest,
                       payment.signature_commitment);
    reader.read_raw(max_reference_bytes);
    payment.debtor = read_padded_text(reader, max_account_name_bytes);
    payment.creditor = read_padded_text(reader, max_account_name_bytes);
    payment.currency = read_padded_text(reader, 3);
    reader.read_fields(payment.priority);
    payment.is_cancelled = reader.read_value<uint32_t>() != 0;
    add_payment(payment);
  }
  while (table_number == 5 && !reader.get_remaining().empty()) {
    const auto key = reader.read_value<NameKey>();
    const auto [pause_id, resume_index] = reader.read_value<std::array<uint64_t, 2>>();
    if (pause_id != 0 && resume_index == 0) pause_ids_[key] = pause_id;
  }
  if (table_number == 6) {
    netting_second_ = reader.read_value<std::array<uint64_t, 2>>()[1];
    netting_currency_ = read_padded_text(reader, 8);
  }
}

void QueueModel::Member::add_head(const Queue& queue) {
  unexamined_heads[queue.begin()->second->position] = queue.begin()->second;
}

void QueueModel::Member::add_all_heads() {
  for (const auto& [account, queue] : queues) add_head(queue);
}

void QueueModel::record_credit(std::string_view account, std::string_view currency) {
  if (payments_.empty()) return;
  const auto member = members_.find(account.substr(0, account.find('/')));
  if (member == members_.end()) return;
  const auto queue = member->second.queues.find({std::string(currency), std::string(account)});
  if (queue != member->second.queues.end()) member->second.add_head(queue->second);
}

void QueueModel::record_configuration() {
  for (auto& [name, member] : members_) member.add_all_heads();
}

void QueueModel::add_payment(const Payment& payment) {
  const Payment* stored = &(payments_[payment.key] = payment);
  Member& member = members_[get_payer(payment.debtor)];
  member.by_end[{!payment.is_cancelled, payment.is_cancelled ? 0 : payment.expires_at, payment.index}] =
      stored;
  if (payment.is_cancelled) return;
  Queue& queue = member.queues[{payment.currency, payment.debtor}];
  if (!queue.empty()) member.unexamined_heads.erase(queue.begin()->second->position);
  queue[{payment.priority, payment.position}] = stored;
  member.add_head(queue);
}

QueueModel::Payment QueueModel::remove_payment(NameKey key) {
  Payment payment = std::move(payments_.extract(key).mapped());
  Member& member = members_[get_payer(payment.debtor)];
  member.by_end.erase({!payment.is_cancelled, payment.is_cancelled ? 0 : payment.expires_at, payment.index});
  member.unexamined_heads.erase(payment.position);
  Queue& queue = member.queues[{payment.currency, payment.debtor}];
  queue.erase({payment.priority, payment.position});
  if (queue.empty()) {
    member.queues.erase({payment.currency, payment.debtor});
  } else {
    member.add_head(queue);
  }
  return payment;
}

bool QueueModel::is_final_leaf(const Leaf& leaf) const {
  if (payments_.empty() || leaf.kind != EntryKind::transfer) return false;
  const auto& body = std::get<TransferBody>(leaf.body);
  return body.result.outcome != Outcome::duplicate && payments_.contains(compute_payment_key(body.fields));
}

bool QueueModel::is_behind_queue(const TransferFields& fields, Priority priority) const {
  const auto member = members_.find(fields.member);
  if (member == members_.end()) return false;
  const auto queue =
      member->second.queues.find({std::string(fields.currency), std::string(fields.debtor_account)});
  if (queue == member->second.queues.end()) return false;
  const Priority first_priority = queue->second.begin()->second->priority;
  return first_priority != Priority::normal && first_priority <= priority;
}

Outcome QueueModel::open_payment(const KeyedLeaf& leaf) {
  const auto& [fields, commitment, result] = std::get<TransferBody>(leaf.body);
  const Timestamp expires_at = leaf.get_condition().deadline.value_or(leaf.ledger_time + one_day);
  if (members_[std::string(fields.member)].by_end.size() >= limits_.open_payment_count ||
      expires_at - leaf.ledger_time > 400 * one_day || payments_.contains(compute_payment_key(fields)))
    return Outcome::queue_limit_reached;
  add_payment({compute_payment_key(fields), leaf.id.index, leaf.id.index, leaf.ledger_time, expires_at,
               fields.amount_minor, commitment, std::string(fields.debtor_account),
               std::string(fields.creditor_account), std::string(fields.currency),
               leaf.get_condition().options.value().priority});
  return Outcome::queued;
}

ExecutionResult QueueModel::execute_command(const KeyedLeaf& leaf) {
  if (leaf.item == nullptr) throw ModelViolation(leaf.id.index, "is a command without a batch");
  const TransferFields& fields = leaf.item->fields;
  ByteReader payload(leaf.item->payload);
  if (fields.operation == Operation::resume_payments) {
    const uint64_t pause_id = get_pause_id(fields.member);
    if (pause_id == 0 || pause_id != payload.read_value<uint64_t>()) return {Outcome::payment_not_open};
    pause_ids_.erase(hash_member_name(fields.member));
    return {Outcome::settled};
  }
  const auto target = payments_.find(ByteReader(payload.read_raw(sizeof(Digest))).read_value<NameKey>());
  if (target == payments_.end()) return {Outcome::payment_not_open};
  Payment payment = target->second;
  if (payment.debtor != fields.debtor_account || payment.currency != fields.currency ||
      payment.is_cancelled || payment.expires_at < leaf.ledger_time)
    return {Outcome::payment_not_open};
  if (fields.operation == Operation::cancel_payment) {
    payment.is_cancelled = true;
  } else {
    const auto priority = payload.read_value<std::optional<Priority>>();
    payment.expires_at = payload.read_value<std::optional<Timestamp>>().value_or(payment.expires_at);
    if (payment.expires_at < leaf.ledger_time) return {Outcome::deadline_passed};
    if (payment.expires_at > payment.opened_at + 400 * one_day) return {Outcome::queue_limit_reached};
    if (priority && std::exchange(payment.priority, *priority) != priority) payment.position = leaf.id.index;
  }
  remove_payment(payment.key);
  add_payment(payment);
  return {.detail = static_cast<int64_t>(payment.index)};
}

bool QueueModel::has_payments(std::string_view member) const {
  const auto entry = members_.find(member);
  return entry != members_.end() && !entry->second.by_end.empty();
}

uint64_t QueueModel::get_pause_id(std::string_view member) const {
  if (pause_ids_.empty()) return 0;
  const auto entry = pause_ids_.find(hash_member_name(member));
  return entry != pause_ids_.end() ? entry->second : 0;
}

void QueueModel::pause_member(std::string_view member, uint64_t pause_id) {
  pause_ids_[hash_member_name(member)] = pause_id;
}

void QueueModel::pause_members(uint64_t pause_id) {
  for (const auto& [name, member] : members_) {
    if (!member.by_end.empty()) pause_member(name, pause_id);
  }
}

void QueueModel::end_payment(Run& run, const Payment& payment, Outcome outcome) {
  ExecutionResult result{outcome};
  if (outcome == Outcome::settled) {
    ModelAccount& debtor = *run.read_account(payment.debtor, payment.currency).account;
    ModelAccount& creditor = *run.read_account(payment.creditor, payment.currency).account;
    debtor.balance_minor -= static_cast<int64_t>(payment.amount_minor);
    creditor.balance_minor += static_cast<int64_t>(payment.amount_minor);
    result = {outcome, ++debtor.sequence, ++creditor.sequence};
    record_credit(payment.creditor, payment.currency);
  }
  run.leaves.push_back({payment.key, payment.signature_commitment, result, payment.index});
  const std::string member = get_payer(remove_payment(payment.key).debtor);
  if (!run.keeps_pauses && !has_payments(member)) pause_ids_.erase(hash_member_name(member));
}

const QueueModel::Payment* QueueModel::find_next_head(const Run& run, Member& member) {
  for (auto entry = member.unexamined_heads.begin(); entry != member.unexamined_heads.end();) {
    const Payment& head = *entry->second;
    const bool has_funds = run.get_available(head.debtor, head.currency) >= head.amount_minor;
    if (run.is_blocked(head) || (has_funds && head.expires_at >= run.latest_time)) return &head;
    entry = has_funds ? std::next(entry) : member.unexamined_heads.erase(entry);
  }
  return nullptr;
}

bool QueueModel::try_take_step(Run& run, Member& member) {
  if (member.by_end.empty()) return false;
  if (const Payment& first = *member.by_end.begin()->second;
      first.is_cancelled || first.expires_at < run.ledger_time) {
    end_payment(run, first, first.is_cancelled ? Outcome::cancelled : Outcome::insufficient_funds);
    return true;
  }
  if (limits_.examines_every_queue) member.add_all_heads();
  if (member.unexamined_heads.empty()) return false;
  if (const Payment& any = *member.by_end.begin()->second;
      get_pause_id(get_payer(any.debtor)) != 0 && !run.read_account(any.debtor, any.currency).is_blocked)
    return false;
  const Payment* selected = find_next_head(run, member);
  if (selected == nullptr) return false;
  const WideInteger creditor_balance =
      run.read_account(selected->creditor, selected->currency).account->balance_minor;
  Outcome outcome =
      creditor_balance + selected->amount_minor > INT64_MAX ? Outcome::invalid_amount : Outcome::settled;
  if (run.is_blocked(*selected)) outcome = Outcome::blocked_account;
  end_payment(run, *selected, outcome);
  return true;
}

std::deque<QueueModel::FinalLeaf> QueueModel::run_scheduler(Timestamp ledger_time, Timestamp clock_time,
                                                            bool keeps_pauses,
                                                            const AccountReader& read_account) {
  Run run{ledger_time, std::max(ledger_time, clock_time), keeps_pauses, read_account};
  for (bool has_step = true; has_step && run.leaves.size() < limits_.step_count;) {
    has_step = false;
    for (auto& [name, member] : members_) has_step |= try_take_step(run, member);
  }
  if (run.latest_time / 1'000'000 != netting_second_) run_netting_pass(run);
  return std::move(run.leaves);
}

void QueueModel::run_netting_pass(Run& run) {
  std::set<std::string> currencies;
  for (const auto& [name, member] : members_) {
    // No account's name starts with '~', so each iteration skips to the next currency.
    for (auto entry = member.queues.begin(); entry != member.queues.end();
         entry = member.queues.upper_bound({entry->first.first, "~"})) {
      if (member.queues.contains({entry->first.first, name})) currencies.insert(entry->first.first);
    }
  }
  if (currencies.empty()) return;
  const auto next = currencies.upper_bound(netting_currency_);
  netting_currency_ = next != currencies.end() ? *next : *currencies.begin();
  netting_second_ = run.latest_time / 1'000'000;
  std::vector<const Payment*> candidates = list_candidates(run);
  for (const bool drops_by_amount : {false, true}) {
    for (const Payment* payment : drop_candidates(run, candidates, drops_by_amount)) {
      std::erase(candidates, payment);
      end_payment(run, *payment, Outcome::settled);
    }
  }
}

// Returns them by debtor, and then in the order of its queue.
std::vector<const QueueModel::Payment*> QueueModel::list_candidates(const Run& run) const {
  std::vector<std::pair<Queue::const_iterator, Queue::const_iterator>> remainders;
  for (const auto& [name, member] : members_) {
    const auto queue = member.queues.find({netting_currency_, name});
    if (queue != member.queues.end() && get_pause_id(name) == 0)
      remainders.emplace_back(queue->second.begin(), queue->second.end());
  }
  std::vector<const Payment*> candidates;
  std::map<std::string_view, WideInteger> debits;
  std::map<std::string_view, WideInteger> credits;
  const auto get_balance = [&](std::string_view name) {
    return run.read_account(name, netting_currency_).account->balance_minor;
  };
  for (size_t previous_count = SIZE_MAX; previous_count != candidates.size();) {
    previous_count = candidates.size();
    for (auto& [next, end] : remainders) {
      if (next == end || candidates.size() == limits_.candidate_count) continue;
      const Payment& payment = *(next++)->second;
      if (payment.expires_at < run.latest_time || run.is_blocked(payment) ||
          get_balance(payment.debtor) - debits[payment.debtor] - payment.amount_minor < INT64_MIN ||
          get_balance(payment.creditor) + credits[payment.creditor] + payment.amount_minor > INT64_MAX) {
        next = end;
        continue;
      }
      debits[payment.debtor] += payment.amount_minor;
      credits[payment.creditor] += payment.amount_minor;
      candidates.push_back(&payment);
    }
  }
  std::ranges::stable_sort(candidates, {}, &Payment::debtor);
  return candidates;
}

std::vector<const QueueModel::Payment*> QueueModel::drop_candidates(const Run& run,
                                                                    std::vector<const Payment*> candidates,
                                                                    bool drops_by_amount) {
  struct Position {
    WideInteger funds_minor = 0;
    std::vector<const Payment*> payments;
  };
  std::map<std::string_view, Position> positions;
  for (const Payment* payment : candidates) {
    for (const std::string* name : {&payment->debtor, &payment->creditor})
      positions.try_emplace(*name, Position{run.get_available(*name, payment->currency)});
    positions[payment->debtor].payments.push_back(payment);
    positions[payment->debtor].funds_minor -= payment->amount_minor;
    positions[payment->creditor].funds_minor += payment->amount_minor;
  }
  const auto is_in_deficit = [](const auto& entry) {
    return entry.second.funds_minor < 0 && !entry.second.payments.empty();
  };
  for (auto entry = positions.begin();
       (entry = std::ranges::find_if(positions, is_in_deficit)) != positions.end();) {
    Position& position = entry->second;
    const auto compute_rank = [&](const Payment* payment) {
      const bool is_normal = drops_by_amount && payment->priority == Priority::normal;
      const bool covers_deficit = is_normal && payment->amount_minor >= -position.funds_minor;
      const WideInteger amount_minor = is_normal ? payment->amount_minor : 0;
      return std::tuple(covers_deficit, covers_deficit ? -amount_minor : amount_minor, payment->priority,
                        payment->position);
    };
    const Payment* dropped = std::ranges::max(position.payments, {}, compute_rank);
    std::erase(position.payments, dropped);
    std::erase(candidates, dropped);
    position.funds_minor += dropped->amount_minor;
    positions[dropped->creditor].funds_minor -= dropped->amount_minor;
  }
  return candidates;
}

}  // namespace lemark
