#include "client/reference_resolver.h"

#include "api/reference.h"
#include "client/original_transfer.h"
#include "common/text.h"

namespace lemark {
namespace {

bool is_storable(std::string_view reference) {
  return reference.size() <= max_reference_bytes && is_printable_ascii(reference);
}

// Another member's unused reference gives `permission_denied`.
bool is_unused(const Result<TransferAnswer>& result) {
  const auto* answer = std::get_if<TransferAnswer>(&result);
  return answer != nullptr ? !answer->id : std::get<Error>(result).get_code() == ErrorCode::permission_denied;
}

Result<TransferAnswer> select_later_use(const TransferAnswer& use, Result<TransferAnswer> other) {
  const auto* answer = std::get_if<TransferAnswer>(&other);
  if (is_unused(other) || (answer != nullptr && answer->id < use.id)) return use;
  return other;
}

Error create_reused_reference_error(const Leaf& leaf) {
  const auto& original = std::get<TransferBody>(leaf.body);
  return {
      ErrorCode::invalid_argument,
      fmt::format(
          "reference {} was already used before the duplicate window, by the {} transaction {}, so this "
          "transfer moved no money. To get that transfer's receipt, repeat the request with created_at {}. "
          "To make a new payment, use a new reference{}",
          quote_text(original.fields.reference),
          original.result.outcome == Outcome::settled ? "settled" : "rejected",
          format_transaction_id(leaf.id), format_timestamp(original.fields.created_at),
          is_uuid(normalize_reference(original.fields.reference))
              ? ""
              : ", or set created_at to the current time")};
}

TransferAnswer create_replay_answer(const Receipt& original) {
  return {TransferStatus::committed, original.get_leaf().id, original, /*is_replay=*/true};
}

// Returns the callback for the rest of a call whose transfer has come back in `unsent`.
Callback<TransferAnswer> continue_call(const TransferAnswer& unsent, Callback<TransferAnswer> callback) {
  return [attempts = unsent.attempts, callback = std::move(callback)](Result<TransferAnswer> result) {
    if (const auto* error = std::get_if<Error>(&result)) return callback(mark_outcome_unknown(*error));
    auto& answer = std::get<TransferAnswer>(result);
    if (answer.receipt && answer.is_replay)
      answer.is_replay = attempts->resolve_replay(answer.receipt->get_leaf(), true);
    callback(std::move(result));
  };
}

}  // namespace

bool ReferenceResolver::is_expired_use(const Receipt& original) const {
  const TransferFields fields = original.get_transfer().fields;
  const std::chrono::seconds window(connections_.get_context().get_configuration()->duplicate_window_seconds);
  return !is_uuid(normalize_reference(fields.reference)) &&
         fields.created_at + Duration(window).count() < get_current_timestamp();
}

bool ReferenceResolver::is_expired_spelling(const Receipt& original) const {
  return !is_normalized_reference(original.get_transfer().fields.reference) && is_expired_use(original);
}

void ReferenceResolver::read_status(StatusQuery query, Reader::StatusOptions options,
                                    Callback<TransferAnswer> callback) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  query.any_spelling = key != nullptr;
  // A replica of an earlier release ignores any_spelling, so the normalised spelling can need its own query.
  const std::string reference = key == nullptr ? "" : normalize_reference(key->reference);
  if (key == nullptr || reference == key->reference || reference.empty())
    return reader_.read_status(std::move(query), options, std::move(callback));
  StatusQuery normalized = query;
  std::get<ReferenceKey>(normalized.key).reference = reference;
  if (!is_storable(key->reference))
    return reader_.read_status(std::move(normalized), options, std::move(callback));
  query.include_receipt = true;
  reader_.read_status(
      std::move(query), options,
      [this, normalized, options, callback = std::move(callback)](Result<TransferAnswer> result) {
        if (is_unused(result)) return reader_.read_status(normalized, options, callback);
        auto* answer = std::get_if<TransferAnswer>(&result);
        if (answer == nullptr || !answer->receipt) return callback(std::move(result));
        const auto& normalized_key = std::get<ReferenceKey>(normalized.key);
        const bool may_be_reused = !normalized_key.created_day &&
                                   answer->receipt->get_transfer().fields.created_at <
                                       normalized_key.created_at.value_or(UINT64_MAX) &&
                                   is_expired_spelling(*answer->receipt);
        if (!normalized.include_receipt) answer->receipt.reset();
        if (!may_be_reused) return callback(std::move(result));
        reader_.read_status(normalized, options, [callback, exact = *answer](Result<TransferAnswer> other) {
          callback(select_later_use(exact, std::move(other)));
        });
      });
}

void ReferenceResolver::find_original(std::string reference, Callback<TransferAnswer> callback,
                                      bool allow_stale_absence) {
  read_status({.key = ReferenceKey{connections_.get_name(), std::move(reference)},
               .include_receipt = true,
               .allow_stale_absence = allow_stale_absence},
              {.wait_while_pending = true}, std::move(callback));
}

void ReferenceResolver::submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback) {
  if (send_order_.is_empty() && is_normalized_reference(transfer.reference))
    return send_first_attempt(transfer, std::move(callback));
  try {
    validate_normalized_transfer(transfer.get_view());
  } catch (const Error& error) {
    return callback(error);
  }
  create_ordered_call(transfer, std::move(callback), 0);
}

void ReferenceResolver::send_first_attempt(const TransferRequest& transfer,
                                           Callback<TransferAnswer> callback) {
  submitter_.submit_transfer(transfer, [this, callback = std::move(callback)](Result<TransferAnswer> result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || !answer->unsent_transfer) return callback(std::move(result));
    create_ordered_call(*answer->unsent_transfer, continue_call(*answer, callback), 1);
  });
}

void ReferenceResolver::create_ordered_call(const TransferRequest& transfer,
                                            Callback<TransferAnswer> callback, size_t attempt_count) {
  const ClientOptions& options = connections_.get_options();
  const size_t byte_count = estimate_transfer_bytes(transfer.get_view());
  if (waiting_bytes_ + byte_count > options.max_queue_bytes) {
    return callback(Error(ErrorCode::overloaded,
                          fmt::format("the transfers that wait for a lookup exceed max_queue_bytes {}",
                                      options.max_queue_bytes)));
  }
  start_ordered_call(std::make_shared<OrderedCall>(
      OrderedCall{transfer, std::move(callback), Clock::now() + options.timeout, byte_count, attempt_count}));
}

void ReferenceResolver::start_ordered_call(const SharedOrderedCall& call) {
  waiting_bytes_ += call->byte_count;
  call->slot = get_send_order(*call).reserve_slot();
  // Filling a slot can run the callbacks of other calls, which must not happen inside this one.
  connections_.get_executor().post_task([this, call] { look_up_ordered_call(call); });
}

void ReferenceResolver::look_up_ordered_call(const SharedOrderedCall& call) {
  auto handle_lookup = [this, call](Result<TransferAnswer> result) {
    get_send_order(*call).fill_slot(
        call->slot, [this, call, result = std::move(result)] { send_ordered_call(call, result); });
  };
  const std::string& spelling = call->transfer.reference;
  const std::string reference = normalize_reference(spelling);
  // The ledger refuses the transfer if the reference was used after the lookup's commit_index. That check
  // covers no other spelling.
  if (is_uuid(reference) && call->attempt_count > 0)
    return find_original(spelling, std::move(handle_lookup),
                         call->attempt_count == 1 && reference == spelling);
  if (reference == spelling || !is_storable(spelling)) return handle_lookup(TransferAnswer{});
  reader_.read_status(
      {.key = ReferenceKey{connections_.get_name(), spelling}, .include_receipt = true, .any_spelling = true},
      {.wait_while_pending = true}, std::move(handle_lookup));
}

void ReferenceResolver::send_ordered_call(const SharedOrderedCall& call,
                                          const Result<TransferAnswer>& lookup_result) {
  waiting_bytes_ -= call->byte_count;
  if (const auto* error = std::get_if<Error>(&lookup_result)) return call->callback(*error);
  const auto& answer = std::get<TransferAnswer>(lookup_result);
  // Only a first attempt may disregard a use, since the origin checks it against the actual duplicate window.
  if (answer.receipt && (call->attempt_count > 0 ||
                         call->transfer.created_at <= answer.receipt->get_transfer().fields.created_at ||
                         !is_expired_use(*answer.receipt)))
    return submit_used_reference(*call, *answer.receipt);
  call->transfer.reference = normalize_reference(call->transfer.reference);
  if (call->attempt_count == 0) return send_first_attempt(call->transfer, std::move(call->callback));
  if (is_uuid(call->transfer.reference)) return submit_unused_uuid(call, answer.commit_index);
  submitter_.submit_transfer(call->transfer, std::move(call->callback), SendCondition{});
}

// If a concurrent call uses the reference first, the next lookup finds its transfer.
void ReferenceResolver::submit_unused_uuid(const SharedOrderedCall& call, LogIndex lookup_index) {
  auto handle_result = [this, call](Result<TransferAnswer> result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || !answer->unsent_transfer) return call->callback(std::move(result));
    ++call->attempt_count;
    call->callback = continue_call(*answer, std::move(call->callback));
    if (Clock::now() < call->deadline) return start_ordered_call(call);
    call->callback(
        create_timeout_error(connections_.get_options().timeout, "the lookup of its reference was outdated"));
  };
  submitter_.submit_transfer(call->transfer, std::move(handle_result),
                             SendCondition::require_unused_reference(lookup_index));
}

void ReferenceResolver::submit_used_reference(OrderedCall& call, const Receipt& original) {
  const TransferFields fields = original.get_transfer().fields;
  TransferRequest& transfer = call.transfer;
  transfer.reference = fields.reference;
  if (!is_uuid(normalize_reference(fields.reference)))
    return submitter_.submit_transfer(transfer, std::move(call.callback), SendCondition{});
  if (has_same_content(transfer, fields)) return answer_with_original(call, original);
  submit_duplicate(std::move(transfer), original, std::move(call.callback));
}

// A client without reference checks can have paid a UUID several times, and each use keeps its own receipt.
void ReferenceResolver::answer_with_original(OrderedCall& call, const Receipt& original) {
  const TransferRequest& transfer = call.transfer;
  if (transfer.created_at >= original.get_transfer().fields.created_at)
    return call.callback(create_replay_answer(original));
  read_status({.key = ReferenceKey{connections_.get_name(), transfer.reference, transfer.created_at},
               .include_receipt = true},
              {}, [transfer, original, callback = std::move(call.callback)](Result<TransferAnswer> result) {
                if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
                const auto& use = std::get<TransferAnswer>(result).receipt;
                const bool is_match = use && has_same_content(transfer, use->get_transfer().fields);
                callback(create_replay_answer(is_match ? *use : original));
              });
}

// The ledger retains the original for as long as a created_at up to the original's can execute. So the
// result depends on no clock and no duplicate window that this client knows.
void ReferenceResolver::submit_duplicate(TransferRequest transfer, const Receipt& original,
                                         Callback<TransferAnswer> callback) {
  const TransferFields fields = original.get_transfer().fields;
  transfer.reference = fields.reference;
  transfer.created_at = std::min(transfer.created_at, fields.created_at);
  auto handle_result = [original, callback = std::move(callback)](Result<TransferAnswer> result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || answer->receipt) return callback(std::move(result));
    callback(create_other_content_error(original));
  };
  submitter_.submit_transfer(transfer, std::move(handle_result), SendCondition{});
}

void ReferenceResolver::submit_by_reference(TransferRequest transfer, Callback<TransferAnswer> callback) {
  try {
    validate_normalized_transfer(transfer.get_view());
  } catch (const Error& error) {
    return callback(error);
  }
  const auto call = std::make_shared<Call>(Call{std::move(transfer), std::move(callback),
                                                Clock::now() + connections_.get_options().timeout,
                                                get_current_timestamp()});
  is_normalized_reference(call->transfer.reference) ? submit_as_new(call, std::nullopt) : start_lookup(call);
}

void ReferenceResolver::start_lookup(const SharedCall& call) {
  find_original(call->transfer.reference, [this, call](const Result<TransferAnswer>& result) {
    if (const auto* error = std::get_if<Error>(&result)) return call->callback(*error);
    const auto& answer = std::get<TransferAnswer>(result);
    if (answer.receipt) return submit_as_retry(call, *answer.receipt);
    if (call->is_first_attempt) return submit_as_new(call, std::nullopt);
    if (Clock::now() >= call->deadline) {
      return call->callback(create_timeout_error(connections_.get_options().timeout,
                                                 "the transfer reached the leader too late to execute"));
    }
    submit_as_new(call, answer.commit_index);
  });
}

// Another call can have used the reference with another time, so `expired` is no answer to this one.
void ReferenceResolver::submit_as_new(const SharedCall& call, std::optional<LogIndex> lookup_index) {
  call->is_first_attempt = false;
  TransferRequest& transfer = call->transfer;
  transfer.reference = normalize_reference(transfer.reference);
  transfer.created_at = get_current_timestamp();
  auto handle_result = [this, call](Result<TransferAnswer> result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || answer->receipt ||
        (answer->status == TransferStatus::expired && std::exchange(call->has_expired, true))) {
      return call->callback(std::move(result));
    }
    if (answer->unsent_transfer) {
      call->transfer.reference = answer->unsent_transfer->reference;
      call->callback = continue_call(*answer, std::move(call->callback));
    }
    start_lookup(call);
  };
  submitter_.submit_transfer(transfer, std::move(handle_result),
                             SendCondition::require_unused_reference(lookup_index));
}

void ReferenceResolver::submit_as_retry(const SharedCall& call, const Receipt& original) {
  const TransferFields fields = original.get_transfer().fields;
  const std::chrono::seconds window(connections_.get_context().get_configuration()->duplicate_window_seconds);
  // The caller may as well mean a new payment, such as the next month's rent.
  if (fields.created_at + Duration(window).count() < call->start_time)
    return call->callback(create_reused_reference_error(original.get_leaf()));
  call->transfer.reference = fields.reference;
  call->transfer.created_at = fields.created_at;
  submitter_.submit_transfer(call->transfer, std::move(call->callback), SendCondition{});
}

}  // namespace lemark
