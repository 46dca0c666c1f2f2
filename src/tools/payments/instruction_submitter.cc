#include "tools/payments/instruction_submitter.h"

#include <absl/strings/ascii.h>

#include "api/reference.h"
#include "client/original_transfer.h"
#include "client/send_order.h"
#include "common/text.h"
#include "tools/payments/original_search.h"

namespace lemark {
namespace {

constexpr size_t max_send_count = 10;

// The original of a flagged resend can have had no UETR yet, or a client can have stored that in upper case.
std::vector<std::string> list_other_references(const MessageIdentifiers& identifiers) {
  if (identifiers.resend_flag == ResendFlag::none || identifiers.uetr.empty()) return {};
  std::vector references{absl::AsciiStrToUpper(identifiers.uetr)};
  if (!identifiers.transaction_id.empty() && is_printable_ascii(identifiers.transaction_id))
    references.push_back(identifiers.transaction_id);
  return references;
}

// True if the origin's check of the reference suffices, unless that finds a possible use.
bool is_probably_new(const PaymentInstruction& instruction) {
  return instruction.identifiers.resend_flag == ResendFlag::none && instruction.earlier_reference.empty() &&
         is_normalized_reference(instruction.transfer.reference);
}

}  // namespace

class InstructionSubmitter::Pipeline : public std::enable_shared_from_this<Pipeline> {
 public:
  Pipeline(Client& client, std::shared_ptr<ReferenceClaims> claims)
      : client_(client), claims_(std::move(claims)) {}

  struct Call {
    std::shared_ptr<const PaymentInstruction> instruction;
    Callback<InstructionAnswer> callback;
    std::string spelling;  // If set, the origin has reported it as possibly used.
    bool requires_unused_reference = false;
    std::optional<LogIndex> lookup_index;  // A commit index at which the reference was unused.
    std::optional<Receipt> original;       // The use of the reference that is being compared.
    bool is_lookup_by_time = false;
    size_t send_count = 0;
    size_t other_lookup_count = 0;  // Of list_other_references.
    SendOrder::Slot slot = nullptr;
  };
  using SharedCall = std::shared_ptr<Call>;

  void start_call(const SharedCall& call) {
    const PaymentInstruction& instruction = *call->instruction;
    const std::string& reference = instruction.transfer.reference;
    call->slot = send_order_.reserve_slot();
    if (instruction.identifiers.message_name.empty() && !is_uuid(reference) &&
        !is_uuid(normalize_reference(reference))) {
      return release_call(call);
    }
    call->requires_unused_reference = call->send_count == 0 && is_probably_new(instruction);
    if (call->requires_unused_reference) return release_call(call);
    look_up_reference(call, call->spelling.empty() ? reference : call->spelling);
  }

 private:
  // Returns a callback that passes a value to `method`, and ends the call at an error.
  template <typename Value>
  Callback<Value> bind_step(const SharedCall& call,
                            void (Pipeline::*method)(const SharedCall&, const Value&)) {
    return [self = shared_from_this(), call, method](const Result<Value>& result) {
      if (const auto* error = std::get_if<Error>(&result)) return self->finish_unsent_call(*call, *error);
      (*self.*method)(call, std::get<Value>(result));
    };
  }

  void look_up_reference(const SharedCall& call, const std::string& reference) {
    client_.find_original_async(reference, bind_step(call, &Pipeline::handle_status));
  }

  void handle_unused_reference(const SharedCall& call) {
    const MessageIdentifiers& identifiers = call->instruction->identifiers;
    const std::vector<std::string> references = list_other_references(identifiers);
    if (call->other_lookup_count < references.size())
      return look_up_reference(call, references[call->other_lookup_count++]);
    if (const std::string& reference = call->instruction->earlier_reference; !reference.empty())
      return client_.find_original_async(reference, bind_step(call, &Pipeline::handle_earlier_status));
    if (identifiers.resend_flag == ResendFlag::none) return release_call(call);
    search_->find_original(call->instruction, bind_step(call, &Pipeline::handle_search_answer));
  }

  void handle_earlier_status(const SharedCall& call, const TransferAnswer& answer) {
    if (answer.receipt)
      return payloads_->read_payload(answer.receipt->get_index(),
                                     bind_step(call, &Pipeline::compare_identities));
    refuse_call(*call, "AM05",
                fmt::format("it was sent as {}, which has no entry; repeat that, or use a new MsgId and UETR",
                            call->instruction->earlier_reference));
  }

  void compare_identities(const SharedCall& call, const SignedTransfer& original) {
    const TransferRequest& transfer = call->instruction->transfer;
    const auto identity = find_payment_identity(transfer.payload);
    const auto original_identity = find_payment_identity(to_string_view(original.payload));
    const bool is_same = moves_same_money(transfer, original.receipt.get_transfer().fields) && identity &&
                         original_identity &&
                         compare_payments(*identity, *original_identity) == PaymentMatch::same;
    handle_search_answer(call, {is_same ? PaymentMatch::same : PaymentMatch::uncertain, original.receipt});
  }

  void handle_search_answer(const SharedCall& call, const OriginalSearch::Answer& answer) {
    call->original = answer.original;
    if (answer.match == PaymentMatch::same) return answer_with_original(*call);
    if (answer.original) {
      return refuse_call(*call, "AM05",
                         fmt::format("it may repeat transaction {}, with the reference {}",
                                     format_transaction_id(answer.original->get_leaf().id),
                                     answer.original->get_transfer().fields.reference));
    }
    if (call->instruction->identifiers.resend_flag == ResendFlag::duplicate)
      return refuse_call(*call, "NOOR", "CpyDplct is DUPL, but no original was found");
    if (answer.match == PaymentMatch::different) return release_call(call);
    refuse_call(*call, "NOOR",
                "PssblDplct is set, and an original under another UETR cannot be excluded; clear it to pay");
  }

  void handle_status(const SharedCall& call, const TransferAnswer& answer) {
    if (!answer.receipt) {
      if (call->is_lookup_by_time) return reject_as_duplicate(call);
      if (!call->lookup_index) call->lookup_index = answer.commit_index;
      call->requires_unused_reference = true;
      return handle_unused_reference(call);
    }
    call->original = answer.receipt;
    const TransferRequest& transfer = call->instruction->transfer;
    const TransferFields original = answer.receipt->get_transfer().fields;
    if (!moves_same_money(transfer, original)) return handle_other_payment(call);
    if (has_same_payload(transfer, original)) return claim_original(call);
    payloads_->read_payload(answer.receipt->get_index(), bind_step(call, &Pipeline::compare_payloads));
  }

  void compare_payloads(const SharedCall& call, const SignedTransfer& original) {
    if (has_equivalent_payload(*call->instruction, to_string_view(original.payload)))
      return claim_original(call);
    handle_other_payment(call);
  }

  // Several transactions of a message can have the TxId under which the original was found.
  void claim_original(const SharedCall& call) {
    const std::string_view reference = call->original->get_transfer().fields.reference;
    if (call->lookup_index && !claims_->claim_reference(*call->instruction, reference))
      return handle_unused_reference(call);
    answer_with_original(*call);
  }

  // The latest use of the reference is another payment. An earlier use can still be this one.
  void handle_other_payment(const SharedCall& call) {
    if (call->lookup_index) {
      // A payment with a new UETR may reuse a TxId.
      return is_uuid(call->original->get_transfer().fields.reference) ? reject_as_duplicate(call)
                                                                      : handle_unused_reference(call);
    }
    if (std::exchange(call->is_lookup_by_time, true)) return reject_as_duplicate(call);
    const TransferRequest& transfer = call->instruction->transfer;
    client_.get_status_async(
        {.key = ReferenceKey{client_.get_name(), transfer.reference, transfer.created_at},
         .include_receipt = true},
        bind_step(call, &Pipeline::handle_status));
  }

  void reject_as_duplicate(const SharedCall& call) {
    const TransferFields original = call->original->get_transfer().fields;
    // The ledger's rejection is preferable, since it has a receipt.
    if (!call->lookup_index && is_safely_retained(original, *client_.get_context().get_configuration()))
      return release_call(call);
    refuse_call(*call, "AM05",
                fmt::format("the reference is that of transaction {}, which has other content",
                            format_transaction_id(call->original->get_leaf().id)));
  }

  void refuse_call(Call& call, std::string_view reason_code, std::string reason) {
    finish_unsent_call(call, InstructionAnswer{.reason_code = reason_code, .reason = std::move(reason)});
  }

  void answer_with_original(Call& call) {
    finish_unsent_call(call, InstructionAnswer{.receipt = call.original, .is_replay = true});
  }

  void finish_unsent_call(Call& call, Result<InstructionAnswer> result) {
    send_order_.fill_slot(call.slot, [] {});
    call.callback(std::move(result));
  }

  // Ends the lookup of `call`, and sends the calls that no unfinished lookup precedes.
  void release_call(const SharedCall& call) {
    send_order_.fill_slot(call->slot, [this, call] { send_call(call); });
  }

  void send_call(const SharedCall& call) {
    auto callback = [self = shared_from_this(), call](const Result<TransferAnswer>& result) {
      if (const auto* error = std::get_if<Error>(&result)) return call->callback(*error);
      self->handle_submission_answer(*call, std::get<TransferAnswer>(result));
    };
    const TransferRequest& transfer = call->instruction->transfer;
    if (!call->requires_unused_reference) return client_.submit_transfer_async(transfer, std::move(callback));
    if (is_normalized_reference(transfer.reference))
      return client_.submit_unused_reference_async(transfer, call->lookup_index, std::move(callback));
    TransferRequest normalized = transfer;
    normalized.reference = normalize_reference(transfer.reference);
    client_.submit_unused_reference_async(normalized, call->lookup_index, std::move(callback));
  }

  void handle_submission_answer(Call& call, const TransferAnswer& answer) {
    // Another submission has used the reference, or may have.
    if (call.requires_unused_reference &&
        (answer.status == TransferStatus::unknown || is_rejected_as_duplicate(answer))) {
      if (++call.send_count == max_send_count) {
        return call.callback(
            Error(ErrorCode::unavailable, "the lookup of its reference was repeatedly outdated"));
      }
      return start_call(std::make_shared<Call>(
          Call{.instruction = call.instruction,
               .callback = call.callback,
               .spelling = answer.unsent_transfer ? answer.unsent_transfer->reference : "",
               .send_count = call.send_count}));
    }
    if (!answer.receipt) {
      return call.callback(InstructionAnswer{.is_expired = true,
                                             .reason_code = "DT01",
                                             .reason = "created_at is older than the duplicate window"});
    }
    call.callback(InstructionAnswer{.receipt = answer.receipt, .is_replay = answer.is_replay});
  }

  Client& client_;
  const std::shared_ptr<ReferenceClaims> claims_;
  SendOrder send_order_;
  const std::shared_ptr<PayloadReadQueue> payloads_ = std::make_shared<PayloadReadQueue>(client_);
  const std::shared_ptr<OriginalSearch> search_ =
      std::make_shared<OriginalSearch>(client_, payloads_, claims_);
};

InstructionSubmitter::InstructionSubmitter(Client& client, std::shared_ptr<ReferenceClaims> claims)
    : pipeline_(std::make_shared<Pipeline>(client, std::move(claims))) {}

void InstructionSubmitter::submit_instruction(std::shared_ptr<const PaymentInstruction> instruction,
                                              Callback<InstructionAnswer> callback) {
  pipeline_->start_call(
      std::make_shared<Pipeline::Call>(Pipeline::Call{std::move(instruction), std::move(callback)}));
}

}  // namespace lemark
