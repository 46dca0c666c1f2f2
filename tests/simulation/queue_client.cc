#include "simulation/queue_client.h"

#include "common/codec.h"
#include "simulation/cluster_operations.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

constexpr size_t max_unfinished_count = 12;

}  // namespace

QueueClient::QueueClient(SimulatedCluster& cluster, size_t member_index)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.get_random()),
      member_index_(member_index),
      member_(format_member_name(member_index)) {
  send_next_request();
}

bool QueueClient::is_finished() const { return std::ranges::all_of(payments_, &Payment::is_final); }

void QueueClient::send_next_request() {
  if (is_stopped_ && is_finished()) return;
  context_.schedule_event(random_.draw_log_duration(10ms, 400ms), [this] { send_next_request(); });
  const auto unfinished_count = std::ranges::count(payments_, false, &Payment::is_final);
  if (!is_stopped_ && std::cmp_less(unfinished_count, max_unfinished_count)) create_payment();
  if (!is_stopped_ && random_.draw_percent(20)) list_payments();
  for (Payment& payment : payments_) {
    if (!random_.draw_percent(payment.is_final ? 2 : 40)) continue;
    if (payment.is_open ? random_.draw_percent(80) : random_.draw_percent(20)) {
      read_payment(payment);
    } else {
      submit_payment(payment);
    }
    if (payment.is_open && !(is_stopped_ && payment.is_final) && random_.draw_percent(is_stopped_ ? 50 : 5))
      submit_command(payment);
  }
}

void QueueClient::create_payment() {
  TestTransfer transfer{
      .reference = fmt::format("queued-{}", payments_.size()),
      .created_at = context_.get_wall_time(),
      .debtor_account = member_,
      .creditor_account = format_member_name((member_index_ + random_.draw_in_range(1, 2)) % 3),
      .amount_minor = random_.draw_in_range(2, 8) * test_debit_cap_minor / 4,
      .currency = random_.draw_percent(70) ? "EUR" : "USD",
      .payload = fmt::format("payload {}", payments_.size()),
      .condition = {.is_checked = true,
                    .options = PaymentOptions{.priority = static_cast<Priority>(
                                                  std::min<uint64_t>(random_.draw_in_range(0, 7), 2))}}};
  if (random_.draw_percent(70))
    transfer.condition.deadline = transfer.created_at + random_.draw_duration(0s, 6s).count();
  payments_.push_back({transfer, make_test_batch(member_, {transfer})->items.front().transfer_digest});
  submit_payment(payments_.back());
}

void QueueClient::submit_payment(Payment& payment) {
  const auto handle_update = [this, &payment](const SubmitUpdate& update) {
    if (!update.expired_offsets.empty()) payment.is_final = true;
    if (!update.skipped_transfers.empty()) read_payment(payment);
    if (update.receipts.empty()) return;
    (is_opening_event(parse_leaf(update.receipts.front().receipts.leaves.get_leaf(0))) ? payment.is_open
                                                                                       : payment.is_final) =
        true;
  };
  cluster_.submit_batch(draw_replica(), make_test_batch(member_, {payment.transfer}), handle_update,
                        /*may_forward=*/true);
}

void QueueClient::submit_command(const Payment& payment) {
  const bool cancels = is_stopped_ || random_.draw_percent(40);
  Amendment amendment{payment.transfer_digest, static_cast<Priority>(random_.draw_in_range(0, 2))};
  if (random_.draw_percent(50))
    amendment.expires_at = context_.get_wall_time() + random_.draw_duration(0s, 4s).count();
  const Bytes payload = cancels ? encode_fields(payment.transfer_digest) : encode_fields(amendment);
  const TestTransfer command{.operation = cancels ? Operation::cancel_payment : Operation::amend_payment,
                             .reference = fmt::format("command-{}", command_count_++),
                             .created_at = context_.get_wall_time(),
                             .debtor_account = member_,
                             .creditor_account = "",
                             .amount_minor = 0,
                             .currency = payment.transfer.currency,
                             .payload = std::string(to_string_view(payload))};
  cluster_.submit_batch(
      draw_replica(), make_stream_batch(member_, {command}, std::nullopt),
      [](const SubmitUpdate& /*update*/) {},
      /*may_forward=*/true);
}

// The cluster's PromiseChecker checks the answer.
void QueueClient::read_payment(Payment& payment) {
  ReferenceKey key{member_, payment.transfer.reference};
  if (random_.draw_percent(50)) key.created_at = payment.transfer.created_at;
  cluster_.read_status(draw_replica(), {.key = key, .include_receipt = random_.draw_percent(50)},
                       [this, &payment](const Result<StatusAnswer>& result) {
                         const auto* answer = std::get_if<StatusAnswer>(&result);
                         if (answer == nullptr) return;
                         payment.is_open |= answer->payment_state.has_value();
                         if (answer->payment_state) context_.increment_counter("queue.status_open");
                         if (answer->status != TransferStatus::committed) return;
                         if (!std::exchange(payment.is_final, true))
                           read_signed_transfer(payment, answer->id.value().index);
                       });
}

void QueueClient::read_signed_transfer(const Payment& payment, LogIndex index) {
  const auto check_answer = [this, &payment, index](const Result<SignedTransferAnswer>& result) {
    const auto* answer = std::get_if<SignedTransferAnswer>(&result);
    if (answer != nullptr) context_.increment_counter("queue.signed_transfer");
    if (answer != nullptr ? to_string_view(answer->payload) != payment.transfer.payload
                          : std::get<Error>(result).get_code() == ErrorCode::not_found)
      context_.report_failure("the final leaf {} has no signed transfer, or another one", index);
  };
  cluster_.send_request(draw_replica(), [=](Replica& replica) {
    replica.read_signed_transfer({.index = index, .min_commit_index = index}, check_answer);
  });
}

void QueueClient::list_payments() {
  cluster_.send_request(draw_replica(), [this](Replica& replica) {
    replica.list_open_payments({member_},
                               [this, required_index = cluster_.get_checker().get_known_commit_index()](
                                   Result<OpenPaymentsAnswer> result) {
                                 auto* answer = std::get_if<OpenPaymentsAnswer>(&result);
                                 if (answer == nullptr) return;
                                 if (answer->commit_index < required_index)
                                   context_.report_failure("P3: a list at commit index {} follows index {}",
                                                           answer->commit_index, required_index);
                                 lists_.push_back(std::move(*answer));
                               });
  });
}

void QueueClient::check_payments() const {
  struct Entries {
    LogIndex opening_index = 0;
    std::vector<LogIndex> final_indexes;
  };
  std::map<std::string_view, Entries> entries_by_reference;
  for (LogIndex index = 1; const std::optional<Leaf> leaf = cluster_.get_checker().find_leaf(index);
       ++index) {
    const auto* body = std::get_if<TransferBody>(&leaf->body);
    if (body == nullptr || body->fields.member != member_ || !body->fields.reference.starts_with("queued-"))
      continue;
    Entries& entries = entries_by_reference[body->fields.reference];
    if (is_opening_event(*leaf)) {
      require_condition(std::exchange(entries.opening_index, index) == 0, "index {} opens a payment again",
                        index);
      continue;
    }
    entries.final_indexes.push_back(index);
    if (entries.opening_index != 0)
      context_.increment_counter(fmt::format("queue.ended_{}", describe_outcome(body->result.outcome)));
  }
  for (const auto& [reference, entries] : entries_by_reference) {
    require_condition(entries.final_indexes.size() == 1 && entries.final_indexes[0] > entries.opening_index,
                      "payment {} of {} has {} final leaves", reference, member_,
                      entries.final_indexes.size());
  }
  for (const OpenPaymentsAnswer& list : lists_) {
    std::set<LogIndex> expected;
    for (const auto& [reference, entries] : entries_by_reference) {
      if (entries.opening_index != 0 && entries.opening_index <= list.commit_index &&
          entries.final_indexes[0] > list.commit_index)
        expected.insert(entries.opening_index);
    }
    context_.increment_counter("queue.listed", expected.size());
    require_condition(std::ranges::equal(list.payments, expected, {}, &ListedPayment::index),
                      "the list of {} at commit index {} differs from the ledger", member_,
                      list.commit_index);
  }
  check_caps();
}

// A balance may be below its cap only inside a netting pass, which a checkpoint ends.
void QueueClient::check_caps() const {
  std::map<std::string_view, int64_t> balances;
  const int64_t min_balance = -static_cast<int64_t>(test_debit_cap_minor);
  for (LogIndex index = 1; const std::optional<Leaf> leaf = cluster_.get_checker().find_leaf(index);
       ++index) {
    if (is_settled_transfer(*leaf)) {
      const TransferFields& fields = std::get<TransferBody>(leaf->body).fields;
      int64_t& balance = balances[fields.currency];
      if (fields.debtor_account == member_) balance -= static_cast<int64_t>(fields.amount_minor);
      if (fields.creditor_account == member_) balance += static_cast<int64_t>(fields.amount_minor);
      if (balance < min_balance) context_.increment_counter("queue.netted_below_cap");
    }
    if (leaf->kind != EntryKind::checkpoint) continue;
    for (const auto& [currency, balance] : balances)
      require_condition(balance >= min_balance, "{} is below its cap in {} at index {}", member_, currency,
                        index);
  }
}

void finish_workload(SimulatedCluster& cluster, std::deque<QueueClient>& clients) {
  if (clients.empty()) return;
  for (QueueClient& client : clients) client.stop_new_payments();
  wait_until(
      cluster, [&] { return std::ranges::all_of(clients, &QueueClient::is_finished); },
      "a final leaf of every queued payment");
}

}  // namespace lemark::simulation
