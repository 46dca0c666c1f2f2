#include "payments/related_submitter.h"

#include "api/foreign_transfers.h"
#include "client/errors.h"
#include "client/original_transfer.h"
#include "client/payment_commands.h"
#include "client/payment_returns.h"
#include "payments/blocking_calls.h"
#include "payments/related_payload.h"
#include "payments/resend_resolver.h"

namespace lemark {
namespace {

constexpr size_t max_related_round_size = 256;

Outcome get_entry_outcome(const Receipt& receipt) { return receipt.get_transfer().result.outcome; }

// A recall follows a cancellation that came too late, so the two need separate references.
std::string format_cancel_reference(const TransferRequest& recall) { return recall.reference + "/cancel"; }

TransferRequest create_cancellation(const TransferRequest& recall, const Receipt& payment) {
  TransferRequest request = create_cancel_request(payment.get_transfer().fields);
  request.reference = format_cancel_reference(recall);
  request.created_at = recall.created_at;
  return request;
}

bool has_named_fields(const PaymentInstruction& instruction, const Receipt& payment) {
  const OriginalKey& key = instruction.original;
  const TransferFields fields = payment.get_transfer().fields;
  return fields.operation == Operation::transfer &&
         (key.currency.empty() ||
          (key.currency == fields.currency && key.amount_minor == fields.amount_minor)) &&
         (key.payee.empty() || key.payee == get_account_owner(fields.creditor_account)) &&
         (instruction.transfer.operation != Operation::return_payment ||
          fields.currency == instruction.transfer.currency);
}

// The accounts of a request are those of its payment, so only their owners are compared.
bool has_named_terms(const PaymentInstruction& instruction, const TransferFields& entry) {
  const TransferRequest& request = instruction.transfer;
  if (request.operation != entry.operation || request.amount_minor != entry.amount_minor) return false;
  if (request.operation == Operation::return_payment && request.currency != entry.currency) return false;
  const std::string& recipient = request.operation == Operation::recall_payment ? instruction.original.payee
                                                                                : instruction.original.payer;
  return recipient.empty() || recipient == get_account_owner(entry.creditor_account);
}

bool repeats_message(const TransferRequest& request, const SignedTransfer& entry) try {
  return RelatedPayload(request.payload).is_resend_of(RelatedPayload(to_string_view(entry.payload)));
} catch (const Error&) {
  return false;
}

InstructionAnswer answer_with_first_use(const Receipt& first_use, bool is_resend) {
  return is_resend ? InstructionAnswer{.receipt = first_use, .is_replay = true}
                   : create_other_content_answer(first_use);
}

// A replica refuses the query both if the transfer does not exist and if it is between other members.
void read_payment_use(Client& client, const OriginalKey& key, bool is_first_use,
                      Callback<TransferAnswer> callback) {
  client.get_status_async(
      {.key = ReferenceKey{key.payer, key.reference}, .include_receipt = true, .first_use = is_first_use},
      [callback = std::move(callback)](Result<TransferAnswer> result) {
        const auto* error = std::get_if<Error>(&result);
        callback(error != nullptr && is_foreign_transfer_error(*error) ? TransferAnswer{}
                                                                       : std::move(result));
      });
}

// True if another entry has changed the answer since the lookup, or the payment has ended.
bool is_outdated_answer(const InstructionAnswer& answer) {
  if (!answer.receipt) return answer.reason_code == get_reason_code(Outcome::duplicate);
  return get_original_index(*answer.receipt) != 0 ||
         get_entry_outcome(*answer.receipt) == Outcome::payment_not_open;
}

}  // namespace

struct RelatedSubmitter::Lookup {
  std::optional<Receipt> first_use;  // Of the transaction's own reference.
  bool is_resend = false;            // Of first_use.
  std::optional<Receipt> cancellation;
  // The others are only read without first_use.
  bool is_payment_pending = false;
  std::optional<Receipt> payment;  // Nothing if none matches, or several.
};

void RelatedSubmitter::submit_instruction(SharedInstruction instruction,
                                          Callback<InstructionAnswer> callback) {
  add_call({std::move(instruction), std::move(callback)});
}

void RelatedSubmitter::add_call(Call call) {
  std::unique_lock lock(mutex_);
  calls_.push_back(std::move(call));
  schedule_round(std::move(lock));
}

void RelatedSubmitter::repeat_call(Call call) {
  if (call.retry_limit.try_add_retry(client_.get_timeout())) return add_call(std::move(call));
  call.callback(Error(ErrorCode::unavailable, "the payment that the transaction names is still pending"));
}

void RelatedSubmitter::schedule_round(std::unique_lock<std::mutex> lock) {
  if (calls_.empty() || std::exchange(has_round_, true)) return;
  lock.unlock();
  run_task_(std::bind_front(&RelatedSubmitter::run_round, shared_from_this()));
}

void RelatedSubmitter::run_round() {
  std::vector<Call> calls;
  std::unique_lock lock(mutex_);
  for (; !calls_.empty() && calls.size() < max_related_round_size; calls_.pop_front())
    calls.push_back(std::move(calls_.front()));
  lock.unlock();
  size_t index = 0;
  try {
    for (const Lookup& lookup : failure_ ? std::vector<Lookup>() : look_up_calls(calls)) {
      claims_.add_transaction(*calls[index].instruction);
      answer_call(calls[index], lookup);
      ++index;
    }
  } catch (const Error& error) {
    failure_ = mark_outcome_unknown(error);
  }
  for (; index < calls.size(); ++index) calls[index].callback(failure_.value());
  lock.lock();
  has_round_ = false;
  schedule_round(std::move(lock));
}

std::vector<RelatedSubmitter::Lookup> RelatedSubmitter::look_up_calls(const std::vector<Call>& calls) {
  std::vector<std::string> references;
  for (const Call& call : calls) {
    const TransferRequest& request = call.instruction->transfer;
    references.push_back(request.reference);
    if (request.operation == Operation::recall_payment)
      references.push_back(format_cancel_reference(request));
  }
  const std::vector<std::optional<Receipt>> first_uses = find_first_uses(client_, references);
  std::vector<Lookup> lookups(calls.size());
  std::vector<size_t> compared_offsets;
  std::vector<LogIndex> compared_indexes;
  auto first_use = first_uses.begin();
  for (size_t offset = 0; offset < calls.size(); ++offset) {
    const PaymentInstruction& instruction = *calls[offset].instruction;
    Lookup& lookup = lookups[offset];
    lookup.first_use = *first_use++;
    if (instruction.transfer.operation == Operation::recall_payment) lookup.cancellation = *first_use++;
    if (!lookup.first_use) continue;
    const TransferFields fields = lookup.first_use->get_transfer().fields;
    if (!has_named_terms(instruction, fields)) continue;
    lookup.is_resend = has_same_payload(instruction.transfer, fields);
    if (lookup.is_resend) continue;
    compared_offsets.push_back(offset);
    compared_indexes.push_back(lookup.first_use->get_index());
  }
  auto offset = compared_offsets.begin();
  read_signed_transfers(client_, compared_indexes, [&](const SignedTransfer& entry) {
    lookups[*offset].is_resend = repeats_message(calls[*offset].instruction->transfer, entry);
    ++offset;
  });
  look_up_payments(calls, lookups);
  return lookups;
}

// The payer can have reused the reference, so its first use is a candidate beside the latest one.
void RelatedSubmitter::look_up_payments(const std::vector<Call>& calls, std::vector<Lookup>& lookups) {
  struct Use {
    size_t offset;
    bool is_first;
  };
  std::vector<Use> uses;
  for (size_t offset = 0; offset < calls.size(); ++offset) {
    if (!lookups[offset].first_use) uses.insert(uses.end(), {{offset, false}, {offset, true}});
  }
  const auto record_match = [&lookups](const Use& use, const Receipt& payment) {
    lookups[use.offset].payment = use.is_first ? std::nullopt : std::optional(payment);
  };
  std::vector<Use> compared_uses;
  std::vector<LogIndex> compared_indexes;
  LogIndex latest_index = 0;
  auto next_use = uses.begin();
  run_calls<TransferAnswer>(
      uses.size(),
      [&](size_t index, Callback<TransferAnswer> callback) {
        read_payment_use(client_, calls[uses[index].offset].instruction->original, uses[index].is_first,
                         std::move(callback));
      },
      [&](const TransferAnswer& answer) {
        const Use use = *next_use++;
        const PaymentInstruction& instruction = *calls[use.offset].instruction;
        const std::optional<Receipt>& payment = answer.receipt;
        if (!use.is_first) {
          latest_index = payment ? payment->get_index() : 0;
          lookups[use.offset].is_payment_pending = !payment && answer.status == TransferStatus::pending;
        } else if (payment &&
                   (payment->get_index() >= latest_index || !is_settled_transfer(payment->get_leaf()))) {
          return;
        }
        if (!payment || !has_named_fields(instruction, *payment)) return;
        if (RelatedPayload(instruction.transfer.payload).names_only_reference(*payment))
          return record_match(use, *payment);
        compared_uses.push_back(use);
        compared_indexes.push_back(payment->get_index());
      });
  auto compared_use = compared_uses.begin();
  read_signed_transfers(client_, compared_indexes, [&](const SignedTransfer& payment) {
    const Use use = *compared_use++;
    if (RelatedPayload(calls[use.offset].instruction->transfer.payload).names_payment(payment))
      record_match(use, payment.receipt);
  });
}

void RelatedSubmitter::answer_call(const Call& call, const Lookup& lookup) {
  const PaymentInstruction& instruction = *call.instruction;
  const auto& [first_use, is_resend, cancellation, is_payment_pending, payment] = lookup;
  if (first_use) return call.callback(answer_with_first_use(*first_use, is_resend));
  if (is_payment_pending) return repeat_call(call);
  TransferRequest request = instruction.transfer;
  if (cancellation && get_entry_outcome(*cancellation) != Outcome::payment_not_open) {
    return call.callback(answer_with_first_use(
        *cancellation, payment && has_same_content(create_cancellation(request, *payment),
                                                   cancellation->get_transfer().fields)));
  }
  const bool is_return = request.operation == Operation::return_payment;
  const bool is_settled = payment && get_entry_outcome(*payment) == Outcome::settled;
  if (is_return && is_settled) {
    if (const auto refusal = claims_.claim_return(instruction, *payment)) return call.callback(*refusal);
  }
  if (instruction.identifiers.resend_flag == ResendFlag::duplicate)
    return call.callback(create_missing_original_answer());
  // A concurrent run of the same message can have cancelled the payment since `cancellation` was read.
  if (request.operation == Operation::recall_payment && payment && !cancellation &&
      (get_entry_outcome(*payment) == Outcome::queued || get_entry_outcome(*payment) == Outcome::cancelled))
    return send_request(call, create_cancellation(request, *payment));
  // Without an original, the ledger rejects the request with NOOR, which makes that answer final.
  if (is_settled) address_request(*payment, request);
  // An approval covers the accounts of the file.
  if (!is_return || request.debtor_account != instruction.transfer.debtor_account ||
      request.creditor_account != instruction.transfer.creditor_account)
    request.condition.approval = {};
  send_request(call, std::move(request));
}

void RelatedSubmitter::send_request(const Call& call, TransferRequest request) {
  submit_row_(client_, std::make_shared<PaymentInstruction>(PaymentInstruction{std::move(request)}),
              [self = shared_from_this(), call](const Result<InstructionAnswer>& result) {
                const auto* answer = std::get_if<InstructionAnswer>(&result);
                answer != nullptr&& is_outdated_answer(*answer) ? self->repeat_call(call)
                                                                : call.callback(result);
              });
}

}  // namespace lemark
