#include "tools/payments/instruction_submitter.h"

#include "api/reference.h"
#include "client/batch_attempts.h"
#include "client/errors.h"
#include "client/original_transfer.h"
#include "client/send_order.h"
#include "common/text.h"
#include "tools/payments/alias_entry.h"
#include "tools/payments/bound_reference.h"
#include "tools/payments/payload_read_queue.h"
#include "tools/payments/payment_payload.h"
#include "tools/payments/recovery_guard.h"
#include "tools/payments/retry_limit.h"

namespace lemark {
namespace {

bool has_own_reference(const PaymentInstruction& instruction) {
  return instruction.binding.ledger_reference == instruction.transfer.reference;
}

// True if the origin's check of the reference suffices, unless that finds a possible use.
bool is_probably_new(const PaymentInstruction& instruction) {
  return instruction.identifiers.resend_flag != ResendFlag::duplicate && !instruction.has_early_expiry &&
         instruction.binding.possible_original.empty() && has_own_reference(instruction) &&
         is_normalized_reference(instruction.transfer.reference);
}

// True if the fields leave it to the payloads whether `original` is the payment of `instruction`.
bool requires_payload_comparison(const PaymentInstruction& instruction, const TransferFields& original) {
  const TransferRequest& transfer = instruction.transfer;
  return !instruction.identifiers.message_name.empty() && transfer.operation == original.operation &&
         transfer.debtor_account == original.debtor_account &&
         transfer.amount_minor == original.amount_minor && transfer.currency == original.currency;
}

// A BIC resolves to another member after a branch has been admitted, or --bic has changed.
bool names_same_creditor(const TransferRequest& transfer, const SignedTransfer& original) {
  return transfer.creditor_account == original.receipt.get_transfer().fields.creditor_account ||
         has_same_instructed_agent(transfer.payload, to_string_view(original.payload));
}

// True if `original`, the entry of the instruction's ledger reference, is the payment of `instruction`.
bool is_original_of_resend(const PaymentInstruction& instruction, const SignedTransfer& original) {
  if (!names_same_creditor(instruction.transfer, original)) return false;
  if (instruction.binding.is_certain)
    return has_equivalent_payload(instruction, to_string_view(original.payload));
  const std::optional<TransactionKeys> identity = find_transaction_keys(original);
  return identity && is_same_payment(compute_transaction_keys(instruction.transfer), *identity);
}

InstructionAnswer create_duplicate_answer(const Receipt& original) {
  return {.reason_code = "AM05",
          .reason = fmt::format("the reference is that of transaction {}, which has other content",
                                format_transaction_id(original.get_leaf().id))};
}

}  // namespace

class InstructionSubmitter::Pipeline : public std::enable_shared_from_this<Pipeline> {
 public:
  Pipeline(Client& client, int64_t recovery_salt) : client_(client), recovery_salt_(recovery_salt) {}

  struct Call {
    std::shared_ptr<const PaymentInstruction> instruction;
    Callback<InstructionAnswer> callback;
    std::string spelling;  // If set, the origin has reported it as possibly used.
    bool requires_unused_reference = false;
    std::optional<LogIndex> lookup_index;  // A commit index at which the ledger reference was unused.
    std::optional<Receipt> original;       // The use of the reference that is being compared.
    bool is_lookup_by_time = false;
    bool has_followed_alias =
        false;  // Of its ledger reference. The alias of a settled resend names no alias.
    size_t send_count = 0;
    RetryLimit retry_limit;
    SendOrder::Slot slot = nullptr;
    // Of the sends that have come back unexecuted. An earlier attempt of each can still have executed.
    std::vector<std::shared_ptr<BatchAttempts>> attempts;
    bool has_alias_step = false;   // `callback` submits an alias entry first.
    size_t earlier_use_count = 0;  // Of the keys of list_earlier_use_keys that have been looked up.
  };
  using SharedCall = std::shared_ptr<Call>;

  void add_call(const SharedCall& call) {
    const MessageIdentifiers& identifiers = call->instruction->identifiers;
    if (!identifiers.message_name.empty() && identifiers.resend_flag != ResendFlag::duplicate) {
      call->callback = [self = shared_from_this(),
                        callback = std::move(call->callback)](Result<InstructionAnswer> result) {
        self->count_answered_payment();
        callback(std::move(result));
      };
      const std::lock_guard lock(mutex_);
      ++unanswered_payment_count_;
    }
    start_call(call);
  }

 private:
  void start_call(const SharedCall& call) {
    const PaymentInstruction& instruction = *call->instruction;
    const std::string& reference = instruction.transfer.reference;
    call->slot = send_order_.reserve_slot();
    if (instruction.identifiers.message_name.empty() && has_own_reference(instruction) &&
        !is_uuid(reference) && !is_uuid(normalize_reference(reference))) {
      return release_call(call);
    }
    call->requires_unused_reference = call->send_count == 0 && is_probably_new(instruction);
    if (call->requires_unused_reference) return release_call(call);
    client_.find_original_async(
        call->spelling.empty() || !has_own_reference(instruction) ? reference : call->spelling,
        bind_step(call, &Pipeline::handle_status));
  }

  // Returns a callback that passes a value to `method`, and ends the call at an error.
  template <typename Value>
  Callback<Value> bind_step(const SharedCall& call,
                            void (Pipeline::*method)(const SharedCall&, const Value&)) {
    return [self = shared_from_this(), call, method](const Result<Value>& result) {
      if (const auto* error = std::get_if<Error>(&result)) return self->finish_unsent_call(*call, *error);
      (*self.*method)(call, std::get<Value>(result));
    };
  }

  void handle_status(const SharedCall& call, const TransferAnswer& answer) {
    if (!answer.receipt)
      return call->is_lookup_by_time ? reject_as_duplicate(call) : handle_unused_own_reference(call, answer);
    call->original = answer.receipt;
    const TransferRequest& transfer = call->instruction->transfer;
    const TransferFields original = answer.receipt->get_transfer().fields;
    if (has_same_content(transfer, original)) return answer_with_original(*call);
    if (!requires_payload_comparison(*call->instruction, original) && !may_be_alias_entry(*answer.receipt))
      return handle_other_payment(call);
    payloads_->read_payload(answer.receipt->get_index(), bind_step(call, &Pipeline::compare_payloads));
  }

  void compare_payloads(const SharedCall& call, const SignedTransfer& original) {
    const Binding& stored_binding = call->instruction->binding;
    const bool is_bound = !has_own_reference(*call->instruction) && !stored_binding.ledger_reference.empty();
    if (const auto binding =
            parse_alias_entry(original, is_bound ? std::optional(stored_binding) : std::nullopt)) {
      replace_binding(*call, *binding);
      return follow_binding(call);
    }
    if (requires_payload_comparison(*call->instruction, original.receipt.get_transfer().fields) &&
        names_same_creditor(call->instruction->transfer, original) &&
        has_equivalent_payload(*call->instruction, to_string_view(original.payload)))
      return answer_with_original(*call);
    handle_other_payment(call);
  }

  // The latest use of the reference is another payment. An earlier use can still be this one.
  void handle_other_payment(const SharedCall& call) {
    if (std::exchange(call->is_lookup_by_time, true)) return reject_as_duplicate(call);
    const TransferRequest& transfer = call->instruction->transfer;
    client_.get_status_async(
        {.key = ReferenceKey{client_.get_name(), transfer.reference, transfer.created_at},
         .include_receipt = true},
        bind_step(call, &Pipeline::handle_status));
  }

  // An alias entry precedes the records of any host, since it holds an answer that was given.
  static void replace_binding(Call& call, Binding binding) {
    auto instruction = std::make_shared<PaymentInstruction>(*call.instruction);
    binding.is_shared = instruction->binding.is_shared;
    instruction->binding = std::move(binding);
    call.instruction = std::move(instruction);
    call.spelling.clear();
  }

  void handle_unused_own_reference(const SharedCall& call, const TransferAnswer& answer) {
    const PaymentInstruction& instruction = *call->instruction;
    if (has_own_reference(instruction)) return handle_ledger_status(call, answer);
    if (!instruction.identifiers.message_name.empty() && !std::exchange(call->has_alias_step, true))
      add_alias_step(*call, answer.commit_index);
    follow_binding(call);
  }

  // Delays a final answer until the instruction's own reference, which was unused at `lookup_index`, has an
  // entry.
  void add_alias_step(Call& call, LogIndex lookup_index) {
    const auto next_call = std::make_shared<const Call>(call);
    call.callback = [self = shared_from_this(), next_call, lookup_index](Result<InstructionAnswer> result) {
      const auto* answer = std::get_if<InstructionAnswer>(&result);
      std::optional<TransferRequest> alias =
          answer == nullptr ? std::nullopt : create_alias_entry(*next_call->instruction, *answer);
      if (!alias) return next_call->callback(std::move(result));
      submit_alias_entry(self->client_, std::move(*alias), lookup_index, self->recovery_salt_,
                         [self, next_call, answer = *answer](const Result<bool>& is_stored) {
                           if (const auto* error = std::get_if<Error>(&is_stored))
                             return next_call->callback(mark_outcome_unknown(*error));
                           // The other entry can be this very transaction, from another host.
                           if (!std::get<bool>(is_stored) && !answer.receipt)
                             return self->restart_call(*next_call, "");
                           next_call->callback(answer);
                         });
    };
  }

  // The instruction's own reference has no payment.
  void follow_binding(const SharedCall& call) {
    const Binding& binding = call->instruction->binding;
    if (binding.is_shared) {
      return refuse_call(*call, "AM05",
                         fmt::format("it repeats another transaction of the message, with the reference {}",
                                     binding.ledger_reference));
    }
    if (!binding.ledger_reference.empty()) {
      return client_.find_original_async(call->spelling.empty() ? binding.ledger_reference : call->spelling,
                                         bind_step(call, &Pipeline::handle_ledger_status));
    }
    if (call->instruction->identifiers.resend_flag == ResendFlag::duplicate)
      return refuse_unmatched_copy(*call);
    refuse_call(*call, "NOOR",
                "PssblDplct is set, and an original under another UETR cannot be excluded; clear it to pay");
  }

  void handle_ledger_status(const SharedCall& call, const TransferAnswer& answer) {
    const PaymentInstruction& instruction = *call->instruction;
    if (!answer.receipt) return handle_unused_reference(call, answer.commit_index);
    call->original = answer.receipt;
    const TransferFields original = answer.receipt->get_transfer().fields;
    if (has_same_content(instruction.transfer, original)) return answer_with_original(*call);
    if (!requires_payload_comparison(instruction, original) && original.operation != Operation::open_account)
      return look_up_earlier_use(call);
    payloads_->read_payload(answer.receipt->get_index(), bind_step(call, &Pipeline::compare_identities));
  }

  void compare_identities(const SharedCall& call, const SignedTransfer& original) {
    if (std::optional<Binding> binding = parse_alias_entry(original);
        binding && !std::exchange(call->has_followed_alias, true)) {
      binding->is_certain = call->instruction->binding.is_certain;
      replace_binding(*call, std::move(*binding));
      return follow_binding(call);
    }
    if (is_original_of_resend(*call->instruction, original)) return answer_with_original(*call);
    look_up_earlier_use(call);
  }

  // A use of the ledger reference is another payment. An earlier use can still be the original.
  void look_up_earlier_use(const SharedCall& call) {
    const PaymentInstruction& instruction = *call->instruction;
    const std::vector<ReferenceKey> keys =
        list_earlier_use_keys(client_.get_name(), instruction.binding, instruction.transfer.created_at);
    if (has_own_reference(instruction) || call->earlier_use_count >= keys.size())
      return refuse_possible_resend(*call);
    client_.get_status_async({.key = keys[keys.size() - ++call->earlier_use_count], .include_receipt = true},
                             bind_step(call, &Pipeline::handle_earlier_use));
  }

  void handle_earlier_use(const SharedCall& call, const TransferAnswer& answer) {
    if (!answer.receipt || is_rejected_as_duplicate(answer)) return look_up_earlier_use(call);
    handle_ledger_status(call, answer);
  }

  // The original can be in flight. Both are sent under one reference, so the ledger executes at most one.
  void handle_unused_reference(const SharedCall& call, LogIndex commit_index) {
    const Binding& binding = call->instruction->binding;
    if (!call->instruction->identifiers.message_name.empty() && get_recovery_salt(client_) != recovery_salt_)
      return finish_unsent_call(*call, create_recovery_error());
    if (call->instruction->identifiers.resend_flag != ResendFlag::duplicate) {
      if (!binding.may_execute) {
        return refuse_call(*call, "AM05",
                           fmt::format("it may repeat {}, which has no entry; repeat that message unchanged",
                                       binding.ledger_reference));
      }
      if (!binding.possible_original.empty()) return cancel_reference(call, commit_index);
      if (call->instruction->has_early_expiry)
        return refuse_call(
            *call, "DT01",
            "XpryDtTm precedes the end of the duplicate window, so the ledger cannot enforce it");
      call->lookup_index = commit_index;
      call->requires_unused_reference = true;
      return release_call(call);
    }
    if (!binding.is_certain || binding.last_created_at == 0) return refuse_unmatched_copy(*call);
    if (call->send_count > 0) {
      return client_.get_status_async(
          {.key = ReferenceKey{client_.get_name(), binding.ledger_reference, binding.last_created_at}},
          bind_step(call, &Pipeline::handle_status_of_copied_payment));
    }
    // The original can be in this file.
    send_order_.fill_slot(call->slot, [] {});
    if (const std::lock_guard lock(mutex_); unanswered_payment_count_ > 0)
      return waiting_copies_.push_back(call);
    restart_call(*call, "");
  }

  // An earlier run can still send the ledger reference. A transfer of the amount 0, which the ledger rejects,
  // uses the reference up, so that the refusal is final. If that run is first, the next lookup finds its
  // entry.
  void cancel_reference(const SharedCall& call, LogIndex lookup_index) {
    TransferRequest transfer = call->instruction->transfer;
    transfer.reference = normalize_reference(call->instruction->binding.ledger_reference);
    transfer.created_at = get_current_timestamp();
    transfer.amount_minor = 0;
    transfer.payload.clear();
    auto callback = [self = shared_from_this(), call](const Result<TransferAnswer>& result) {
      if (const auto* error = std::get_if<Error>(&result)) return fail_call(*call, *error);
      const auto& answer = std::get<TransferAnswer>(result);
      if (!answer.receipt || is_rejected_as_duplicate(answer))
        return self->restart_call(*call, answer.unsent_transfer ? answer.unsent_transfer->reference : "");
      call->callback(
          InstructionAnswer{.reason_code = "AM05",
                            .reason = fmt::format("it may repeat the payment with the reference {}",
                                                  call->instruction->binding.possible_original)});
    };
    send_order_.fill_slot(call->slot, [this, transfer, lookup_index, callback = std::move(callback)] {
      client_.submit_unused_reference_async(transfer, lookup_index, callback, recovery_salt_);
    });
  }

  // A DUPL never pays, and must not be reported as rejected while its original can settle.
  void handle_status_of_copied_payment(const SharedCall& call, const TransferAnswer& answer) {
    if (answer.status == TransferStatus::expired) return refuse_unmatched_copy(*call);
    if (answer.id) {
      send_order_.fill_slot(call->slot, [] {});
      return restart_call(*call, "");
    }
    finish_unsent_call(
        *call,
        Error(ErrorCode::unavailable,
              fmt::format("CpyDplct is DUPL, and its original {} has no entry yet; repeat the original first",
                          call->instruction->binding.ledger_reference)));
  }

  void count_answered_payment() {
    std::unique_lock lock(mutex_);
    if (--unanswered_payment_count_ > 0) return;
    const std::vector<SharedCall> copies = std::exchange(waiting_copies_, {});
    lock.unlock();
    for (const SharedCall& call : copies) restart_call(*call, "");
  }

  void refuse_unmatched_copy(Call& call) {
    refuse_call(call, "NOOR", "CpyDplct is DUPL, but no original was found");
  }

  void refuse_possible_resend(Call& call) {
    refuse_call(call, "AM05",
                fmt::format("it may repeat transaction {}, with the reference {}",
                            format_transaction_id(call.original->get_leaf().id),
                            call.original->get_transfer().fields.reference));
  }

  // The ledger's rejection is preferable, since it has a receipt.
  void reject_as_duplicate(const SharedCall& call) {
    auto callback = [call](const Result<TransferAnswer>& result) {
      const auto* error = std::get_if<Error>(&result);
      if (error != nullptr && error->get_code() != ErrorCode::invalid_argument)
        return fail_call(*call, *error);
      const auto* answer = std::get_if<TransferAnswer>(&result);
      if (answer == nullptr || !answer->receipt)
        return call->callback(create_duplicate_answer(*call->original));
      call->callback(InstructionAnswer{.receipt = answer->receipt, .is_replay = answer->is_replay});
    };
    send_order_.fill_slot(call->slot, [this, call, callback = std::move(callback)] {
      client_.submit_duplicate_async(call->instruction->transfer, *call->original, callback);
    });
  }

  static void fail_call(const Call& call, const Error& error) {
    call.callback(call.send_count > 0 ? mark_outcome_unknown(error) : error);
  }

  void refuse_call(Call& call, std::string_view reason_code, std::string reason) {
    finish_unsent_call(call, InstructionAnswer{.reason_code = reason_code, .reason = std::move(reason)});
  }

  void answer_with_original(Call& call) {
    finish_unsent_call(call, create_receipt_answer(call, *call.original, true));
  }

  // An entry that one of the call's own attempts has executed is no replay.
  static InstructionAnswer create_receipt_answer(const Call& call, const Receipt& receipt, bool is_replay) {
    for (const auto& attempts : call.attempts)
      is_replay = is_replay && attempts->resolve_replay(receipt.get_leaf(), true);
    return {.receipt = receipt, .is_replay = is_replay};
  }

  void finish_unsent_call(Call& call, Result<InstructionAnswer> result) {
    send_order_.fill_slot(call.slot, [] {});
    if (const auto* error = std::get_if<Error>(&result)) return fail_call(call, *error);
    call.callback(std::move(result));
  }

  // Ends the lookup of `call`, and sends the calls that no unfinished lookup precedes.
  void release_call(const SharedCall& call) {
    send_order_.fill_slot(call->slot, [this, call] { send_call(call); });
  }

  void send_call(const SharedCall& call) {
    auto callback = [self = shared_from_this(), call](const Result<TransferAnswer>& result) {
      if (const auto* error = std::get_if<Error>(&result)) return self->handle_submission_error(call, *error);
      self->handle_submission_answer(*call, std::get<TransferAnswer>(result));
    };
    const TransferRequest& transfer = call->instruction->transfer;
    if (!call->requires_unused_reference) return client_.submit_transfer_async(transfer, std::move(callback));
    // A recovered ledger can lack the marker, and have the payment under another reference.
    std::optional<uint64_t> recovery_salt;
    if (!call->instruction->identifiers.message_name.empty()) recovery_salt = recovery_salt_;
    if (has_own_reference(*call->instruction) && is_normalized_reference(transfer.reference))
      return client_.submit_unused_reference_async(transfer, call->lookup_index, std::move(callback),
                                                   recovery_salt);
    TransferRequest bound_transfer = transfer;
    bound_transfer.reference = normalize_reference(call->instruction->binding.ledger_reference);
    client_.submit_unused_reference_async(bound_transfer, call->lookup_index, std::move(callback),
                                          recovery_salt);
  }

  // A row that is too old for an AM05 entry fails with `invalid_argument` if another payment has its
  // reference. A suspended member gets `permission_denied` for a replay too, but can read its original.
  void handle_submission_error(const SharedCall& call, const Error& error) {
    const bool is_denied = error.get_code() == ErrorCode::permission_denied;
    if (is_denied && call->requires_unused_reference && !call->lookup_index) return restart_call(*call, "");
    if (error.get_code() != ErrorCode::invalid_argument && (!is_denied || call->requires_unused_reference))
      return fail_call(*call, error);
    const TransferRequest& transfer = call->instruction->transfer;
    client_.get_status_async(
        {.key = ReferenceKey{client_.get_name(), transfer.reference, transfer.created_at},
         .include_receipt = true},
        [call, error, is_denied](const Result<TransferAnswer>& result) {
          const auto* answer = std::get_if<TransferAnswer>(&result);
          if (answer == nullptr) return call->callback(mark_outcome_unknown(std::get<Error>(result)));
          if (!answer->receipt) return call->callback(error);
          const TransferFields original = answer->receipt->get_transfer().fields;
          const TransferRequest& request = call->instruction->transfer;
          if (has_same_content(request, original) && request.created_at == original.created_at)
            return is_denied
                       ? call->callback(InstructionAnswer{.receipt = answer->receipt, .is_replay = true})
                       : call->callback(error);
          // No entry would record this AM05, so the row could execute once the original has left the window.
          if (is_denied && request.created_at > original.created_at) return call->callback(error);
          call->callback(create_duplicate_answer(*answer->receipt));
        });
  }

  void restart_call(const Call& call, std::string spelling) {
    RetryLimit retry_limit = call.retry_limit;
    if (!retry_limit.try_add_retry(client_.get_timeout()))
      return call.callback(
          Error(ErrorCode::unavailable, "the lookup of its reference was repeatedly outdated"));
    start_call(std::make_shared<Call>(Call{.instruction = call.instruction,
                                           .callback = call.callback,
                                           .spelling = std::move(spelling),
                                           .send_count = call.send_count + 1,
                                           .retry_limit = retry_limit,
                                           .attempts = call.attempts,
                                           .has_alias_step = call.has_alias_step}));
  }

  void handle_submission_answer(Call& call, const TransferAnswer& answer) {
    if (answer.attempts) call.attempts.push_back(answer.attempts);
    // Another submission has used the reference, or may have.
    if (call.requires_unused_reference &&
        (answer.status == TransferStatus::unknown || is_rejected_as_duplicate(answer)))
      return restart_call(call, answer.unsent_transfer ? answer.unsent_transfer->reference : "");
    if (!answer.receipt) {
      return call.callback(InstructionAnswer{.is_expired = true,
                                             .reason_code = "DT01",
                                             .reason = "created_at is older than the duplicate window"});
    }
    call.callback(create_receipt_answer(call, *answer.receipt, answer.is_replay));
  }

  Client& client_;
  const int64_t recovery_salt_;
  SendOrder send_order_;
  std::mutex mutex_;  // Guards the next two.
  size_t unanswered_payment_count_ = 0;
  std::vector<SharedCall> waiting_copies_;  // The DUPL calls that wait until that count is 0.
  const std::shared_ptr<PayloadReadQueue> payloads_ = std::make_shared<PayloadReadQueue>(client_);
};

InstructionSubmitter::InstructionSubmitter(Client& client, int64_t recovery_salt)
    : pipeline_(std::make_shared<Pipeline>(client, recovery_salt)) {}

void InstructionSubmitter::submit_instruction(std::shared_ptr<const PaymentInstruction> instruction,
                                              Callback<InstructionAnswer> callback) {
  pipeline_->add_call(
      std::make_shared<Pipeline::Call>(Pipeline::Call{std::move(instruction), std::move(callback)}));
}

}  // namespace lemark
