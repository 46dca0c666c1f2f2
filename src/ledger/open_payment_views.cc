// The views of the open payments that Ledger offers.

#include "ledger/ledger_state.h"
#include "ledger/payment_scheduler.h"

namespace lemark {
namespace {

const MemberQueue* find_queue_before_uncommitted_pauses(LedgerState& state, const RecordKey& key) {
  for (const FrameChanges& changes : state.uncommitted) {
    const auto queue = std::ranges::find(changes.replaced_queues, key, &MemberQueue::key);
    if (queue != changes.replaced_queues.end()) return &*queue;
  }
  return state.tables.resident.get_table<MemberQueue>().find_record(key);
}

uint64_t get_committed_pause_id(LedgerState& state, std::string_view member) {
  const MemberQueue* queue = find_queue_before_uncommitted_pauses(state, compute_queue_key(member));
  return queue != nullptr && queue->is_paused_at(state.committed.last_id.index) ? queue->pause_id : 0;
}

PaymentState get_payment_state(const OpenPayment& payment, uint64_t pause_id) {
  if (payment.cancelled_flag != 0) return PaymentState::cancelling;
  return pause_id != 0 ? PaymentState::paused : PaymentState::queued;
}

}  // namespace

SchedulerStatus Ledger::get_scheduler_status() const {
  return {state_->tables.resident.get_table<OpenPayment>().count_payments(), state_->has_scheduler_backlog,
          state_->scheduler_run_count, state_->scheduler_clock_time};
}

size_t Ledger::count_open_payments(std::string_view member) const {
  return state_->tables.resident.get_table<OpenPayment>().count_payments(member);
}

bool Ledger::has_queued_payments(std::string_view member) const {
  return state_->get_latest().configuration_state->configuration.rules_version >= queue_rules_version &&
         state_->tables.resident.get_table<MemberQueue>().find_record(compute_queue_key(member)) != nullptr;
}

std::optional<PaymentState> Ledger::find_committed_payment_state(const TransferFields& fields) const {
  const std::optional<OpenPayment> payment =
      state_->tables.resident.get_table<OpenPayment>().find_committed_record(
          get_payment_key(compute_transfer_digest(fields)));
  if (!payment) return std::nullopt;
  return get_payment_state(*payment, get_committed_pause_id(*state_, fields.member));
}

OpenPaymentsAnswer Ledger::list_committed_payments(const OpenPaymentsQuery& query) const {
  std::vector<OpenPayment> payments = state_->tables.resident.get_table<OpenPayment>().list_committed_records(
      query.member, query.after_index, query.max_count + 1);
  OpenPaymentsAnswer answer{.has_more = payments.size() > query.max_count,
                            .pause_id = get_committed_pause_id(*state_, query.member),
                            .commit_index = state_->committed.last_id.index};
  if (answer.has_more) payments.pop_back();
  for (const OpenPayment& payment : payments) {
    const TransferFields fields = get_transfer_fields(payment);
    answer.payments.push_back({.index = payment.index,
                               .reference = std::string(fields.reference),
                               .created_at = fields.created_at,
                               .debtor_account = std::string(fields.debtor_account),
                               .creditor_account = std::string(fields.creditor_account),
                               .amount_minor = fields.amount_minor,
                               .currency = std::string(fields.currency),
                               .payload_digest = fields.payload_digest,
                               .state = get_payment_state(payment, answer.pause_id),
                               .priority = payment.priority,
                               .position = payment.position,
                               .expires_at = payment.expires_at});
  }
  return answer;
}

}  // namespace lemark
