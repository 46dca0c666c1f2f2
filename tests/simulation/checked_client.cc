#include "simulation/checked_client.h"

#include "simulation/cluster_operations.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

constexpr size_t max_open_payment_count = 12;
constexpr Duration max_withholding_duration = 8s;
// A check covers an unchecked use only this long after its commit.
constexpr Duration max_barrier_age = 1s;

}  // namespace

CheckedClient::CheckedClient(SimulatedCluster& cluster, size_t member_index)
    : cluster_(cluster),
      context_(cluster.get_context()),
      random_(context_.get_random()),
      member_index_(member_index),
      member_(format_member_name(member_index)) {
  send_next_request();
}

bool CheckedClient::is_finished() const {
  return withheld_batch_count_ == 0 && std::ranges::all_of(payments_, &Payment::has_receipt);
}

Duration CheckedClient::get_window() const {
  return std::chrono::seconds(cluster_.get_options().replica.genesis.duplicate_window_seconds);
}

Timestamp CheckedClient::draw_created_at() {
  const bool is_backdated = !is_stopped_ && random_.draw_percent(40);
  return context_.get_wall_time() -
         (is_backdated ? (get_window() - random_.draw_log_duration(10ms, 2s)).count() : 0);
}

std::vector<ReplicaId> CheckedClient::draw_voters() {
  const ReplicaSet voters = cluster_.get_configurations().get_latest().get_voters();
  std::vector<ReplicaId> replicas{random_.draw_replica(voters)};
  if (const ReplicaSet others = voters & ~to_replica_set(replicas.front()); others != 0)
    replicas.push_back(random_.draw_replica(others));
  return replicas;
}

void CheckedClient::create_payment() {
  payments_.push_back({.transfer = {.reference = fmt::format("{:08x}-0000-4000-8000-{:012x}", member_index_,
                                                             payments_.size()),
                                    .created_at = draw_created_at(),
                                    .debtor_account = member_,
                                    .creditor_account = format_member_name((member_index_ + 1) % 3),
                                    .amount_minor = 1},
                       .is_unchecked = random_.draw_percent(15)});
}

void CheckedClient::send_next_request() {
  context_.schedule_event(random_.draw_log_duration(1ms, 400ms), [this] { send_next_request(); });
  const auto open_count = std::ranges::count(payments_, false, &Payment::has_receipt);
  if (!is_stopped_ && std::cmp_less(open_count, max_open_payment_count) && random_.draw_percent(40))
    create_payment();
  if (payments_.empty()) return;
  const Payment* repeated = !is_stopped_ && random_.draw_percent(20)
                                ? &payments_[random_.draw_in_range(0, payments_.size() - 1)]
                                : nullptr;
  std::vector<Payment*> payments;
  for (Payment& payment : payments_) {
    if (payment.retry_time > context_.get_time() || (payment.has_receipt && &payment != repeated)) continue;
    payment.retry_time = context_.get_time() + random_.draw_log_duration(20ms, 600ms);
    if (payment.is_unchecked) {
      send_unchecked_attempt(payment);
    } else {
      payments.push_back(&payment);
    }
  }
  if (!payments.empty()) start_attempt(payments);
}

void CheckedClient::send_unchecked_attempt(Payment& payment) {
  const auto handle_update = [this, &payment](const SubmitUpdate& update) {
    if (!payment.is_unchecked || (update.receipts.empty() && update.expired_offsets.empty())) return;
    payment.is_unchecked = false;
    payment.has_receipt = !update.receipts.empty();
    payment.retry_time = context_.get_time() + max_barrier_age;
    ++payment.transfer.created_at;
  };
  cluster_.submit_batch(random_.draw_replica(cluster_.get_replicas()),
                        make_test_batch(member_, {payment.transfer}), handle_update, /*may_forward=*/true);
}

void CheckedClient::start_attempt(const std::vector<Payment*>& payments) {
  const auto attempt = std::make_shared<Attempt>(Attempt{payments});
  for (Payment* payment : payments) {
    if (random_.draw_percent(60)) payment->transfer.created_at = draw_created_at();
    attempt->transfers.push_back(payment->transfer);
  }
  if (random_.draw_percent(30)) return send_version_4_attempt(*attempt);
  const SharedBatch batch = make_test_batch(member_, attempt->transfers);
  for (size_t offset = 0; offset < payments.size(); ++offset) {
    attempt->query.items.push_back({payments[offset]->transfer.reference,
                                    get_content_tag(batch->items[offset].transfer_digest),
                                    payments[offset]->lookup_index});
  }
  const std::vector<ReplicaId> replicas = draw_voters();
  for (const ReplicaId replica : replicas) {
    cluster_.check_references(replica, member_, attempt->query,
                              [this, attempt, count = replicas.size()](Result<ReferenceAnswer> result) {
                                auto* answer = std::get_if<ReferenceAnswer>(&result);
                                if (answer == nullptr || answer->format_version < guarded_format_version)
                                  return context_.increment_counter("condition.check_refused");
                                attempt->answers.push_back(std::move(*answer));
                                if (attempt->answers.size() == count) send_attempt(*attempt);
                              });
  }
}

void CheckedClient::send_attempt(const Attempt& attempt) {
  BatchCondition condition{std::ranges::min(attempt.answers, {}, &ReferenceAnswer::check_time).check_time};
  std::vector<Payment*> payments;
  std::vector<TestTransfer> transfers;
  std::optional<LogIndex> lookup_index;
  for (uint32_t offset = 0; offset < attempt.payments.size(); ++offset) {
    const auto reports_use = [offset](const ReferenceAnswer& answer) {
      return std::ranges::count(answer.used_references, offset, &UsedReference::offset) > 0;
    };
    if (std::ranges::any_of(attempt.answers, reports_use)) {
      look_up_payment(*attempt.payments[offset]);
      continue;
    }
    payments.push_back(attempt.payments[offset]);
    transfers.push_back(attempt.transfers[offset]);
    if (const auto index = attempt.query.items[offset].lookup_index)
      lookup_index = std::min(lookup_index.value_or(*index), *index);
  }
  if (payments.empty()) return;
  condition.is_checked.assign(transfers.size(), true);
  std::vector<ReferenceCheck> checks;
  for (const Payment* payment : payments)
    checks.push_back(payment->lookup_index ? ReferenceCheck::none : ReferenceCheck::any_age);
  // Eight unchecked transfers share a reference, which only their created_at retains.
  if (random_.draw_percent(30)) {
    transfers.push_back({.reference = fmt::format("numbered-{}", ++numbered_transfer_count_ / 8),
                         .created_at = draw_created_at(),
                         .debtor_account = member_,
                         .amount_minor = 1});
    condition.is_checked.push_back(false);
    checks.push_back(ReferenceCheck::spellings);
  }
  send_batch(make_test_batch(member_, transfers, condition), payments, lookup_index, checks);
}

void CheckedClient::send_version_4_attempt(Attempt attempt) {
  for (TestTransfer& transfer : attempt.transfers) {
    const ShortDigest key = get_content_tag(compute_sha256({to_byte_view(transfer.reference)})) | 1;
    transfer.condition = {true, PaymentIdentity{key, key, false, false, {{FingerprintKind::values, key}}}};
  }
  send_batch(make_test_batch(member_, attempt.transfers), attempt.payments, std::nullopt, {});
}

void CheckedClient::send_batch(const SharedBatch& batch, const std::vector<Payment*>& payments,
                               std::optional<LogIndex> lookup_index,
                               const std::vector<ReferenceCheck>& checks) {
  const SubmitCallback handle_update = [this, payments](const SubmitUpdate& update) {
    if (update.is_lookup_stale) context_.increment_counter("condition.lookup_stale");
    // A lookup_index can be too old for the leader.
    for (Payment* payment : payments) {
      if (update.is_lookup_stale) payment->lookup_index.reset();
    }
    for (const UsedReference& used : update.used_references) {
      if (used.offset < payments.size()) look_up_payment(*payments[used.offset]);
    }
    for (const auto& skipped : update.skipped_transfers) {
      context_.increment_counter("condition.reference_used");
      look_up_payment(*payments.at(skipped.offset));
    }
    for (const ReceiptRun& run : update.receipts) {
      context_.increment_counter("condition.receipt", run.receipts.leaves.size());
      const size_t end = std::min(run.first_offset + run.receipts.leaves.size(), payments.size());
      for (size_t offset = run.first_offset; offset < end; ++offset) payments[offset]->has_receipt = true;
    }
  };
  if (is_stopped_ || random_.draw_percent(60)) {
    return cluster_.submit_batch(random_.draw_replica(cluster_.get_replicas()), batch, handle_update,
                                 /*may_forward=*/true, lookup_index, {}, checks);
  }
  context_.increment_counter("condition.batch_withheld");
  ++withheld_batch_count_;
  context_.schedule_event(random_.draw_duration(0us, std::min(2 * get_window(), max_withholding_duration)),
                          [=, this] {
                            --withheld_batch_count_;
                            cluster_.submit_batch(random_.draw_replica(cluster_.get_replicas()), batch,
                                                  handle_update, /*may_forward=*/true);
                          });
}

void CheckedClient::look_up_payment(Payment& payment) {
  context_.increment_counter("condition.lookup");
  const std::vector<ReplicaId> replicas = draw_voters();
  const auto indexes = std::make_shared<std::vector<LogIndex>>();  // Of the answers `unknown`.
  const StatusQuery query{.key = ReferenceKey{member_, payment.transfer.reference},
                          .include_receipt = true,
                          .allow_stale_absence = random_.draw_percent(50),
                          .any_spelling = true};
  for (const ReplicaId replica : replicas) {
    cluster_.read_status(replica, query,
                         [&payment, indexes, count = replicas.size()](const Result<StatusAnswer>& result) {
                           const auto* answer = std::get_if<StatusAnswer>(&result);
                           if (answer == nullptr) return;
                           if (answer->status == TransferStatus::committed) payment.has_receipt = true;
                           if (answer->status == TransferStatus::unknown)
                             indexes->push_back(answer->commit_index);
                           if (indexes->size() == count) payment.lookup_index = std::ranges::min(*indexes);
                         });
  }
}

void CheckedClient::check_payments() const {
  std::map<std::string_view, size_t> execution_counts;
  for (LogIndex index = 1; const std::optional<Leaf> leaf = cluster_.get_checker().find_leaf(index);
       ++index) {
    const auto* body = std::get_if<TransferBody>(&leaf->body);
    if (body != nullptr && body->result.outcome != Outcome::duplicate)
      ++execution_counts[body->fields.reference];
  }
  for (const Payment& payment : payments_) {
    const size_t count = execution_counts[payment.transfer.reference];
    require_condition(count == 1, "K7: the UUID {} executed {} times", payment.transfer.reference, count);
  }
}

void finish_workload(SimulatedCluster& cluster, std::deque<CheckedClient>& clients) {
  if (clients.empty()) return;
  for (CheckedClient& client : clients) client.stop_new_payments();
  wait_until(
      cluster, [&] { return std::ranges::all_of(clients, &CheckedClient::is_finished); },
      "a receipt of every payment with a UUID");
}

}  // namespace lemark::simulation
