#include "payments/instruction_submitter.h"

#include <absl/strings/str_split.h>

#include <deque>
#include <mutex>

#include "api/lost_entries.h"
#include "api/reference.h"
#include "client/errors.h"
#include "client/original_transfer.h"
#include "client/reference_hold.h"
#include "ledger/payment_hold.h"
#include "payments/lost_payments.h"
#include "payments/resend_resolver.h"
#include "payments/retry_limit.h"

namespace lemark {
namespace {

constexpr size_t min_round_size = 16;
constexpr size_t max_round_size = 4096;

// A lookup finds the opening event of a payment even after that has ended, so its state is read again.
void deliver_answer(Client& client, InstructionAnswer answer, const Callback<InstructionAnswer>& callback) {
  const std::optional<Receipt>& receipt = answer.receipt;
  if (!receipt || answer.payment_state || !is_opening_event(receipt->get_leaf()))
    return callback(std::move(answer));
  client.get_payment_status_async(
      *receipt, [is_replay = answer.is_replay, callback](const Result<TransferAnswer>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        callback(InstructionAnswer::from_transfer_answer(std::get<TransferAnswer>(result), is_replay));
      });
}

// One replica has reported `loss`, for the row's whole batch. A lookup needs two replicas to report it.
void answer_lost_row(Client& client, const std::shared_ptr<const PaymentInstruction>& row, const Error& loss,
                     const Callback<InstructionAnswer>& callback, bool matches_time = true) {
  auto handle_status = [=, &client](const Result<TransferAnswer>& result) {
    if (const auto* error = std::get_if<Error>(&result)) {
      return is_lost_entries_error(*error) ? callback(create_lost_row_answer(*error))
                                           : callback(mark_outcome_unknown(*error));
    }
    // A row with an intact entry is not lost, even if a later use of its reference can be.
    if (!matches_time || std::get<TransferAnswer>(result).receipt) return callback(loss);
    answer_lost_row(client, row, loss, callback, /*matches_time=*/false);
  };
  ReferenceKey key{client.get_name(), row->transfer.reference};
  if (matches_time) key.created_at = row->transfer.created_at;
  client.get_status_async({.key = key, .include_receipt = true}, std::move(handle_status));
}

// A row that is too old for an AM05 entry fails with `invalid_argument` if another payment has its
// reference. A suspended member gets `permission_denied` for a replay too, but can read its original.
void answer_refused_row(Client& client, const std::shared_ptr<const PaymentInstruction>& row,
                        const Error& error, const Callback<InstructionAnswer>& callback) {
  if (is_lost_entries_error(error)) return answer_lost_row(client, row, error, callback);
  const bool is_denied = error.get_code() == ErrorCode::permission_denied;
  if (!is_denied && error.get_code() != ErrorCode::invalid_argument) return callback(error);
  const bool is_permanent = is_uuid(normalize_reference(row->transfer.reference));
  auto handle_status = [=, &client](const Result<TransferAnswer>& result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr) return callback(mark_outcome_unknown(std::get<Error>(result)));
    if (!answer->receipt) return callback(error);
    const TransferFields original = answer->receipt->get_transfer().fields;
    const TransferRequest& request = row->transfer;
    if (has_same_content(request, original) && (is_permanent || request.created_at == original.created_at))
      return is_denied
                 ? deliver_answer(client, InstructionAnswer::from_transfer_answer(*answer, true), callback)
                 : callback(error);
    // No entry would record this AM05, so the row could execute once the original has left the window.
    if (is_denied && !is_permanent && request.created_at > original.created_at) return callback(error);
    callback(create_other_content_answer(*answer->receipt));
  };
  if (is_permanent) return client.find_first_use_async(row->transfer.reference, std::move(handle_status));
  // A row in queue mode needs a reference that no entry of any age has.
  if ((row->transfer.condition.options && !is_denied) || is_reused_reference_error(error))
    return client.find_original_async(row->transfer.reference, std::move(handle_status),
                                      row->transfer.created_at);
  const ReferenceKey key{client.get_name(), row->transfer.reference, row->transfer.created_at};
  client.get_status_async({.key = key, .include_receipt = true}, std::move(handle_status));
}

// The client holds the reference of a row in queue mode only if it can read the original, which may be lost.
Callback<InstructionAnswer> hold_rejected_reference(Client& client,
                                                    std::shared_ptr<const PaymentInstruction> row,
                                                    Callback<InstructionAnswer> callback) {
  return [&client, row = std::move(row), callback = std::move(callback)](Result<InstructionAnswer> result) {
    const auto* answer = std::get_if<InstructionAnswer>(&result);
    if (answer == nullptr || answer->receipt || answer->reason_code != "AM05")
      return callback(std::move(result));
    client.submit_transfer_async(create_hold_request(client.get_name(), row->transfer),
                                 [answer = *answer, callback](const Result<TransferAnswer>& hold) {
                                   const auto* error = std::get_if<Error>(&hold);
                                   error != nullptr ? callback(mark_outcome_unknown(*error))
                                                    : callback(answer);
                                 });
  };
}

void submit_row(Client& client, const std::shared_ptr<const PaymentInstruction>& row,
                Callback<InstructionAnswer> callback, ChainLink link) {
  if (row->transfer.condition.options && !is_uuid(normalize_reference(row->transfer.reference)))
    callback = hold_rejected_reference(client, row, std::move(callback));
  client.submit_transfer_async(
      row->transfer,
      [&client, row, callback = std::move(callback)](const Result<TransferAnswer>& result) {
        if (const auto* error = std::get_if<Error>(&result))
          return answer_refused_row(client, row, *error, callback);
        const auto& answer = std::get<TransferAnswer>(result);
        callback(answer.receipt ? InstructionAnswer::from_transfer_answer(answer, answer.is_replay)
                                : create_expired_answer());
      },
      std::move(link));
}

// The fingerprints that one round has sent, with the digests of their messages.
class SentFingerprints {
 public:
  void add_identity(const PaymentIdentity& identity) {
    for (const Fingerprint& fingerprint : identity.fingerprints) {
      ShortDigest& digest =
          digests_.try_emplace({fingerprint.value, fingerprint.is_weak}, identity.message_digest)
              .first->second;
      if (digest != identity.message_digest) digest = 0;
    }
  }

  bool collides_with_other_message(const PaymentIdentity& identity) const {
    const auto has_other_message = [&](ShortDigest value, bool is_weak) {
      const auto entry = digests_.find({value, is_weak});
      return entry != digests_.end() && entry->second != identity.message_digest;
    };
    return std::ranges::any_of(identity.fingerprints, [&](const Fingerprint& fingerprint) {
      return has_other_message(fingerprint.value, false) ||
             (!fingerprint.is_weak && has_other_message(fingerprint.value, true));
    });
  }

 private:
  absl::flat_hash_map<std::pair<ShortDigest, bool>, ShortDigest> digests_;  // 0 for several messages.
};

}  // namespace

// The unanswered ISO 20022 transactions of the file, in order.
class InstructionSubmitter::Queue : public std::enable_shared_from_this<Queue> {
 public:
  Queue(Client& client, TaskRunner run_task, ConfirmedReferences confirmed_references)
      : client_(client), run_task_(std::move(run_task)), resolver_(client, std::move(confirmed_references)) {}

  void add_transaction(std::shared_ptr<const PaymentInstruction> instruction,
                       Callback<InstructionAnswer> callback, ChainLink link) {
    const auto call =
        std::make_shared<Call>(Call{{std::move(instruction)}, std::move(callback), std::move(link)});
    std::unique_lock lock(mutex_);
    calls_.push_back(call);
    // A transaction must not overtake one that waits for its first round.
    call->is_deferred = deferred_count_ > 0 || call->progress.requires_lookup();
    if (call->is_deferred) {
      ++deferred_count_;
      call->state = State::waiting;
      return schedule_round(std::move(lock));
    }
    lock.unlock();
    send_transfer(call, call->progress.instruction->transfer);
  }

 private:
  enum class State : uint8_t { in_flight, waiting, answered };
  // The client's callback owns a call that is in flight, and the round owns one that is waiting.
  struct Call {
    TransactionProgress progress;
    Callback<InstructionAnswer> callback;
    ChainLink link;
    RetryLimit retry_limit;
    std::optional<TransactionSend> hold;  // If the transfer in flight is one.
    bool is_record = false;               // The transfer in flight has duplicate_of.
    bool is_deferred = false;             // It counts in deferred_count_.
    State state = State::in_flight;       // Guarded by mutex_.
  };
  using SharedCall = std::shared_ptr<Call>;

  void set_state(Call& call, State state) {
    std::unique_lock lock(mutex_);
    call.state = state;
    schedule_round(std::move(lock));
  }

  void schedule_round(std::unique_lock<std::mutex> lock) {
    while (!calls_.empty() && calls_.front()->state == State::answered) calls_.pop_front();
    if (calls_.empty() || calls_.front()->state != State::waiting || std::exchange(has_round_, true)) return;
    lock.unlock();
    run_task_(std::bind_front(&Queue::run_round, shared_from_this()));
  }

  void finish_call(Call& call, Result<InstructionAnswer> result) {
    auto* answer = std::get_if<InstructionAnswer>(&result);
    if (answer == nullptr) call.link.record_failure(std::get<Error>(result));
    answer != nullptr ? deliver_answer(client_, std::move(*answer), call.callback)
                      : call.callback(std::move(result));
    set_state(call, State::answered);
  }

  void send_transfer(const SharedCall& call, const TransferRequest& transfer) {
    call->progress.is_sent = true;
    client_.submit_transfer_async(transfer, std::bind_front(&Queue::handle_result, shared_from_this(), call),
                                  call->link);
  }

  void handle_result(const SharedCall& call, const Result<TransferAnswer>& result) {
    TransactionProgress& progress = call->progress;
    const auto* answer = std::get_if<TransferAnswer>(&result);
    const std::optional<TransactionSend> hold = std::exchange(call->hold, std::nullopt);
    progress.is_reference_unused =
        !hold && answer != nullptr && answer->skip_reason == SkipReason::search_required;
    if (answer == nullptr) {
      const auto& error = std::get<Error>(result);
      // The error can be that of another transfer of the batch, so the next round decides.
      if (is_lost_entries_error(error)) return set_state(*call, State::waiting);
      if (error.get_code() != ErrorCode::permission_denied) return finish_call(*call, error);
      progress.denial = error;
    } else if (hold && answer->receipt) {
      // Otherwise another sender has used the hold's number first.
      if (get_original_index(*answer->receipt) == hold->condition.duplicate_of.value_or(0))
        progress.held_answer = hold->held_answer;
    } else if (is_rejected_as_duplicate(result)) {
      progress.duplicate_entry = {answer->receipt, answer->is_replay};
    } else if (answer->receipt) {
      InstructionAnswer output = progress.create_answer(*answer->receipt, answer->is_replay);
      output.payment_state = answer->payment_state;
      return finish_call(*call, std::move(output));
    } else if (answer->skip_reason) {
      progress.attempts.push_back(answer->attempts);
      // Execution never skips a record for its reference. The client reports an expiry that way if an entry
      // has it.
      progress.has_expired |= call->is_record && !hold && answer->skip_reason == SkipReason::reference_used;
    } else {
      progress.has_expired = true;
    }
    set_state(*call, State::waiting);
  }

  // Returns the waiting calls that no call in flight precedes.
  std::vector<SharedCall> list_round_calls() {
    const std::lock_guard lock(mutex_);
    std::vector<SharedCall> calls;
    for (const SharedCall& call : calls_) {
      if (call->state == State::in_flight || calls.size() == round_size_) break;
      if (call->state == State::waiting) calls.push_back(call);
    }
    return calls;
  }

  // A failure also ends the later rounds, so that their timeouts do not add up.
  std::vector<TransactionStep> decide_steps(const std::vector<SharedCall>& calls) {
    std::vector<const TransactionProgress*> transactions;
    transactions.reserve(calls.size());
    for (const SharedCall& call : calls) transactions.push_back(&call->progress);
    try {
      if (!failure_) return resolver_.decide_steps(transactions);
    } catch (const Error& error) {
      failure_ = error;
    }
    return std::vector(calls.size(), TransactionStep{failure_.value()});
  }

  void run_round() {
    const std::vector<SharedCall> calls = list_round_calls();
    const std::vector<TransactionStep> steps = decide_steps(calls);
    SentFingerprints sent_fingerprints;
    size_t step_count = 0;
    size_t released_count = 0;
    for (; step_count < calls.size(); ++step_count) {
      const SharedCall& call = calls[step_count];
      const auto& [action, depends_on_collisions] = steps[step_count];
      const PaymentIdentity& identity = call->progress.instruction->get_identity();
      if (depends_on_collisions && sent_fingerprints.collides_with_other_message(identity)) break;
      if (std::exchange(call->is_deferred, false)) ++released_count;
      if (const auto* send = std::get_if<TransactionSend>(&action)) {
        sent_fingerprints.add_identity(identity);
        send_with_condition(call, *send);
      } else if (const auto* answer = std::get_if<InstructionAnswer>(&action)) {
        finish_call(*call, *answer);
      } else {
        finish_call(*call, std::get<Error>(action));
      }
    }
    round_size_ = std::clamp(2 * (step_count < calls.size() ? step_count : round_size_), min_round_size,
                             max_round_size);
    std::unique_lock lock(mutex_);
    deferred_count_ -= released_count;
    has_round_ = false;
    schedule_round(std::move(lock));
  }

  void send_with_condition(const SharedCall& call, const TransactionSend& send) {
    if (!call->retry_limit.try_add_retry(client_.get_timeout())) {
      return finish_call(
          *call, Error(ErrorCode::unavailable,
                       call->progress.has_expired
                           ? "the record of the transaction keeps expiring; check the clock of this host"
                           : "other payments keep outdating the search for its original"));
    }
    TransferRequest transfer = call->progress.instruction->transfer;
    transfer.condition = send.condition;
    call->is_record = send.condition.duplicate_of.has_value();
    if (!send.hold_reference.empty()) transfer.reference = call->hold.emplace(send).hold_reference;
    if (call->hold || send.condition.duplicate_of) transfer.condition.options.reset();  // It only records.
    // The time of the message is executable whenever its payments are, also if this host's clock is ahead.
    if (const Timestamp time = get_current_timestamp(); call->hold || send.condition.duplicate_of)
      transfer.created_at = call->progress.has_expired ? time : std::min(time, transfer.created_at);
    set_state(*call, State::in_flight);
    send_transfer(call, transfer);
  }

  Client& client_;
  const TaskRunner run_task_;
  // Only the round uses the next three.
  ResendResolver resolver_;
  size_t round_size_ = max_round_size;  // It falls if rounds end early, which wastes their other searches.
  std::optional<Error> failure_;

  std::mutex mutex_;  // Guards the next three.
  std::deque<SharedCall> calls_;
  size_t deferred_count_ = 0;
  bool has_round_ = false;
};

InstructionSubmitter::InstructionSubmitter(Client& client, TaskRunner run_task,
                                           ConfirmedReferences confirmed_references)
    : client_(client),
      queue_(std::make_shared<Queue>(client, std::move(run_task), std::move(confirmed_references))) {}

void InstructionSubmitter::submit_instruction(std::shared_ptr<const PaymentInstruction> instruction,
                                              Callback<InstructionAnswer> callback) {
  if (!instruction->is_iso20022())
    return submit_row(client_, instruction, std::move(callback), chain_.create_link());
  LEMARK_CHECK(instruction->message != nullptr, "transaction {} has no identity",
               instruction->transfer.reference);
  queue_->add_transaction(std::move(instruction), std::move(callback), chain_.create_link());
}

void add_confirmed_references(std::string_view list, ConfirmedReferences& references) {
  references.insert(normalize_reference(list));
  for (const std::string& reference : std::vector<std::string>(absl::StrSplit(std::string(list), ',')))
    references.insert(normalize_reference(reference));
}

}  // namespace lemark
