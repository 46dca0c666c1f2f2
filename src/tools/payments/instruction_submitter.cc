#include "tools/payments/instruction_submitter.h"

#include <absl/strings/ascii.h>

#include <deque>
#include <mutex>

#include "api/reference.h"
#include "client/original_transfer.h"
#include "client/send_order.h"
#include "common/text.h"
#include "tools/payments/payment_payload.h"

namespace lemark {
namespace {

// Each is a call of its own that reads a whole frame.
constexpr size_t max_concurrent_payload_read_count = 16;
constexpr size_t max_send_count = 10;

// The original of a flagged resend can have had no UETR yet, or a client can have stored that in upper case.
std::vector<std::string> list_other_references(const MessageIdentifiers& identifiers) {
  if (identifiers.resend_flag == ResendFlag::none || identifiers.uetr.empty()) return {};
  std::vector references{absl::AsciiStrToUpper(identifiers.uetr)};
  if (!identifiers.transaction_id.empty() && is_printable_ascii(identifiers.transaction_id))
    references.push_back(identifiers.transaction_id);
  return references;
}

}  // namespace

class InstructionSubmitter::Pipeline : public std::enable_shared_from_this<Pipeline> {
 public:
  explicit Pipeline(Client& client) : client_(client) {}

  struct Call {
    std::shared_ptr<const PaymentInstruction> instruction;
    Callback<InstructionAnswer> callback;
    std::optional<LogIndex> lookup_index;  // A commit index at which the reference was unused.
    std::optional<Receipt> original;       // The use of the reference that is being compared.
    bool is_lookup_by_time = false;
    size_t send_count = 0;
    size_t other_lookup_count = 0;  // Of list_other_references.
    SendOrder::Slot slot = nullptr;
  };
  using SharedCall = std::shared_ptr<Call>;

  void start_call(const SharedCall& call) {
    const auto& [transfer, identifiers] = *call->instruction;
    call->slot = send_order_.reserve_slot();
    if (identifiers.message_name.empty() && !is_uuid(normalize_reference(transfer.reference)))
      return release_call(call);
    look_up_reference(call, transfer.reference);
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
    if (identifiers.resend_flag != ResendFlag::duplicate) return release_call(call);
    finish_unsent_call(*call,
                       InstructionAnswer{.reason_code = "NOOR",
                                         .reason = "CpyDplct is DUPL, but the ledger has no original"});
  }

  void handle_status(const SharedCall& call, const TransferAnswer& answer) {
    if (!answer.receipt) {
      if (call->is_lookup_by_time) return reject_as_duplicate(call);
      if (!call->lookup_index) call->lookup_index = answer.commit_index;
      return handle_unused_reference(call);
    }
    call->original = answer.receipt;
    const TransferRequest& transfer = call->instruction->transfer;
    const TransferFields original = answer.receipt->get_transfer().fields;
    if (!moves_same_money(transfer, original)) return handle_other_payment(call);
    if (has_same_payload(transfer, original)) return answer_with_original(*call);
    std::unique_lock lock(mutex_);
    if (payload_read_count_ == max_concurrent_payload_read_count)
      return waiting_payload_reads_.push_back(call);
    ++payload_read_count_;
    lock.unlock();
    read_original_payload(call);
  }

  void read_original_payload(const SharedCall& call) {
    client_.get_signed_transfer_async(
        call->original->get_index(),
        [self = shared_from_this(),
         callback = bind_step(call, &Pipeline::compare_payloads)](Result<SignedTransfer> result) {
          self->finish_payload_read(std::get_if<Error>(&result));
          callback(std::move(result));
        });
  }

  // Starts the next waiting read. An error fails all of them, so that their timeouts do not add up.
  void finish_payload_read(const Error* error) {
    std::unique_lock lock(mutex_);
    if (error != nullptr || waiting_payload_reads_.empty()) {
      --payload_read_count_;
      const auto failed_calls = std::exchange(waiting_payload_reads_, {});
      lock.unlock();
      if (error == nullptr) return;
      for (const SharedCall& call : failed_calls) finish_unsent_call(*call, *error);
      return;
    }
    const SharedCall call = std::move(waiting_payload_reads_.front());
    waiting_payload_reads_.pop_front();
    lock.unlock();
    read_original_payload(call);
  }

  void compare_payloads(const SharedCall& call, const SignedTransfer& original) {
    if (has_equivalent_payload(*call->instruction, to_string_view(original.payload)))
      return answer_with_original(*call);
    handle_other_payment(call);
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
    finish_unsent_call(
        *call, InstructionAnswer{
                   .reason_code = get_reason_code(Outcome::duplicate),
                   .reason = fmt::format("the reference is that of transaction {}, which has other content",
                                         format_transaction_id(call->original->get_leaf().id))});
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
    if (!call->lookup_index) return client_.submit_transfer_async(transfer, std::move(callback));
    TransferRequest normalized = transfer;
    normalized.reference = normalize_reference(transfer.reference);
    client_.submit_unused_reference_async(normalized, *call->lookup_index, std::move(callback));
  }

  void handle_submission_answer(Call& call, const TransferAnswer& answer) {
    // Another submission has used the reference since the lookup, or may have.
    if (call.lookup_index && (answer.status == TransferStatus::unknown || is_rejected_as_duplicate(answer))) {
      if (++call.send_count == max_send_count) {
        return call.callback(
            Error(ErrorCode::unavailable, "the lookup of its reference was repeatedly outdated"));
      }
      return start_call(std::make_shared<Call>(
          Call{.instruction = call.instruction, .callback = call.callback, .send_count = call.send_count}));
    }
    if (!answer.receipt) {
      return call.callback(InstructionAnswer{.is_expired = true,
                                             .reason_code = "DT01",
                                             .reason = "created_at is older than the duplicate window"});
    }
    call.callback(InstructionAnswer{.receipt = answer.receipt, .is_replay = answer.is_replay});
  }

  Client& client_;
  SendOrder send_order_;
  std::mutex mutex_;
  std::deque<SharedCall> waiting_payload_reads_;
  size_t payload_read_count_ = 0;
};

InstructionSubmitter::InstructionSubmitter(Client& client) : pipeline_(std::make_shared<Pipeline>(client)) {}

void InstructionSubmitter::submit_instruction(std::shared_ptr<const PaymentInstruction> instruction,
                                              Callback<InstructionAnswer> callback) {
  pipeline_->start_call(
      std::make_shared<Pipeline::Call>(Pipeline::Call{std::move(instruction), std::move(callback)}));
}

}  // namespace lemark
