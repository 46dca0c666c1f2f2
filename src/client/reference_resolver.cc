#include "client/reference_resolver.h"

#include "api/reference.h"
#include "client/deadline_callback.h"
#include "client/original_lookup.h"
#include "client/reference_decision.h"
#include "client/reference_hold.h"
#include "common/text.h"

namespace lemark {
namespace {

Error create_reused_reference_error(const Leaf& leaf, bool is_permanent) {
  const auto& original = std::get<TransferBody>(leaf.body);
  return {
      ErrorCode::invalid_argument,
      fmt::format(
          "reference {} {}, by the {} transaction {}, so this "
          "transfer moved no money. To get that transfer's receipt, repeat the request with created_at {}. "
          "To make a new payment, use a new reference{}",
          quote_text(original.fields.reference), reused_reference_text,
          is_opening_event(leaf)                        ? "open"
          : original.result.outcome == Outcome::settled ? "settled"
                                                        : "rejected",
          format_transaction_id(leaf.id), format_timestamp(original.fields.created_at),
          is_permanent ? "" : ", or set created_at to the current time")};
}

TransferAnswer create_replay_answer(TransferAnswer original) {
  original.is_replay = true;
  return original;
}

// A replica executes a transfer that is up to 5 s ahead. The other half is a margin for this host's clock.
constexpr Duration max_funding_lead = std::chrono::milliseconds(2500);

// Such a transfer leaves the signed order while it waits, although later ones can depend on it.
bool is_postdated_funding(const TransferRequest& transfer, std::string_view member) {
  return (transfer.operation == Operation::open_account ||
          get_account_owner(transfer.creditor_account) == member) &&
         transfer.created_at > get_current_timestamp() + max_funding_lead.count();
}

bool is_resolved_by_caller(const TransferCondition& condition) {
  return condition.is_checked || condition.identity;
}

TransferCondition create_condition(const TransferRequest& transfer, bool has_created_at) {
  TransferCondition condition = transfer.condition;
  condition.is_checked =
      is_resolved_by_caller(condition) || !has_created_at || condition.options || is_uuid(transfer.reference);
  return condition;
}

// Returns the callback for the rest of a call whose attempts so far have ended with `skipped`.
Callback<TransferAnswer> continue_call(const TransferAnswer& skipped, Callback<TransferAnswer> callback) {
  return [attempts = skipped.attempts, callback = std::move(callback)](Result<TransferAnswer> result) {
    if (const auto* error = std::get_if<Error>(&result)) return callback(mark_outcome_unknown(*error));
    auto& answer = std::get<TransferAnswer>(result);
    if (answer.receipt && answer.is_replay)
      answer.is_replay = attempts->resolve_replay(answer.receipt->get_leaf());
    callback(std::move(result));
  };
}

}  // namespace

ReferenceResolver::ReferenceResolver(Connections& connections, Reader& reader, Submitter& submitter)
    : connections_(connections),
      reader_(reader),
      submitter_(submitter),
      merger_(connections, /*has_created_at=*/true,
              [this](const TransferRequest& transfer, Callback<TransferAnswer> callback, TimePoint deadline,
                     CallRelations relations) {
                if (submitter_.try_submit_copy(transfer, create_condition(transfer, /*has_created_at=*/true),
                                               callback, deadline, relations))
                  return;
                send_transfer(transfer, {std::move(callback), deadline, std::move(relations)});
              }),
      reference_merger_(connections, /*has_created_at=*/false,
                        std::bind_front(&ReferenceResolver::send_with_current_time, this)) {
  submitter.set_callback_wrapper(
      [this](const TransferRequest& transfer, Callback<TransferAnswer> callback, TimePoint deadline) {
        return create_resolving_callback(transfer, {std::move(callback), deadline});
      });
}

void ReferenceResolver::submit_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                                        ChainLink link) {
  if (!link.defers_calls()) return start_transfer(transfer, std::move(callback), std::move(link));
  link.defer_call(
      [this, transfer, link, callback = std::move(callback)] { start_transfer(transfer, callback, link); });
}

void ReferenceResolver::start_transfer(const TransferRequest& transfer, Callback<TransferAnswer> callback,
                                       ChainLink link) {
  if (link && is_postdated_funding(transfer, connections_.get_name())) {
    link.begin_barrier();
    callback = [link, inner = std::move(callback)](Result<TransferAnswer> result) {
      inner(std::move(result));
      link.end_barrier();
    };
  }
  std::optional<TransferRequest> normalized;
  if (!is_normalized_reference(transfer.reference))
    normalized.emplace(transfer).reference = normalize_reference(transfer.reference);
  merger_.submit_transfer(normalized ? *normalized : transfer, std::move(callback), std::move(link));
}

void ReferenceResolver::submit_by_reference(TransferRequest transfer, Callback<TransferAnswer> callback,
                                            ChainLink link) {
  transfer.reference = normalize_reference(transfer.reference);
  transfer.created_at = 0;
  if (!link.defers_calls())
    return reference_merger_.submit_transfer(transfer, std::move(callback), std::move(link));
  link.defer_call([this, transfer = std::move(transfer), link, callback = std::move(callback)] {
    reference_merger_.submit_transfer(transfer, callback, link);
  });
}

void ReferenceResolver::send_with_current_time(TransferRequest transfer, Callback<TransferAnswer> callback,
                                               TimePoint deadline, CallRelations relations) {
  transfer.created_at = get_current_timestamp();
  // An outage can outlast a short duplicate window. If a second attempt expires too, the clock is wrong.
  auto retry_if_expired = [this, transfer, deadline, relations,
                           callback = std::move(callback)](Result<TransferAnswer> result) mutable {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || answer->status != TransferStatus::expired) return callback(std::move(result));
    transfer.created_at = get_current_timestamp();
    send_transfer(transfer, {std::move(callback), deadline, relations, /*has_created_at=*/false});
  };
  send_transfer(transfer,
                {std::move(retry_if_expired), deadline, std::move(relations), /*has_created_at=*/false});
}

void ReferenceResolver::send_transfer(const TransferRequest& transfer, Call call) {
  const TransferCondition condition = create_condition(transfer, call.has_created_at);
  const TimePoint deadline = call.deadline;
  CallRelations relations = call.relations;
  submitter_.submit_transfer(transfer.get_view(), condition,
                             create_resolving_callback(transfer, std::move(call)), deadline,
                             std::move(relations));
}

Callback<TransferAnswer> ReferenceResolver::create_resolving_callback(const TransferRequest& transfer,
                                                                      Call call) {
  if (is_resolved_by_caller(transfer.condition)) return std::move(call.callback);
  return [this, call = std::move(call)](Result<TransferAnswer> result) mutable {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || !answer->skip_reason) return call.callback(std::move(result));
    find_original(*answer, std::move(call));
  };
}

void ReferenceResolver::find_original(const TransferAnswer& skipped, Call call) {
  call.callback = continue_call(skipped, std::move(call.callback));
  const auto transfer = skipped.skipped_transfer;
  ReferenceKey key{connections_.get_name(), transfer->reference};
  if (call.has_created_at) key.created_at = transfer->created_at;
  read_original(
      reader_, std::move(key), call.deadline, [this, transfer, call](const Result<TransferAnswer>& result) {
        if (const auto* error = std::get_if<Error>(&result)) return call.callback(*error);
        const auto& original = std::get<TransferAnswer>(result);
        // Without a receipt, the skip was false, or a disaster recovery has discarded the original since.
        original.receipt ? answer_with_original(*transfer, original, call) : send_transfer(*transfer, call);
      });
}

void ReferenceResolver::answer_with_original(TransferRequest transfer, const TransferAnswer& status,
                                             Call call) {
  const Receipt& original = status.receipt.value();
  const TransferFields fields = original.get_transfer().fields;
  const bool has_uuid = is_uuid(transfer.reference);
  if (transfer.condition.options && call.has_created_at && !has_uuid &&
      transfer.created_at > fields.created_at) {
    call.callback =
        answer_after_hold(connections_, submitter_, create_hold_request(connections_.get_name(), transfer),
                          call.deadline, std::move(call.callback));
  }
  const ReferenceDecision decision =
      decide_reference_use(transfer, call.has_created_at, fields, connections_.get_duplicate_window());
  if (decision == ReferenceDecision::reuse)
    return call.callback(create_reused_reference_error(original.get_leaf(), has_uuid || call.has_created_at));
  if (!call.has_created_at) transfer.created_at = fields.created_at;
  const bool is_replay = decision == ReferenceDecision::replay;
  auto finish_call = [this, transfer, status, is_replay, call] {
    if (is_replay) return call.callback(create_replay_answer(status));
    submit_duplicate(transfer, status.receipt.value(), call.callback, call.deadline);
  };
  if (transfer.created_at >= fields.created_at || (has_uuid && !is_replay)) return finish_call();
  // The transfer can have got its answer before the original executed. Before format version 4, even a UUID
  // can have been paid several times, and each use keeps its own receipt.
  reader_.read_status(
      {.key = ReferenceKey{connections_.get_name(), transfer.reference, transfer.created_at},
       .include_receipt = true},
      {.deadline = call.deadline},
      [this, transfer, has_uuid, finish_call, callback = call.callback](Result<TransferAnswer> result) {
        if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
        const auto& use = std::get<TransferAnswer>(result);
        if (use.status == TransferStatus::expired && !has_uuid) return callback(use);
        if (use.receipt &&
            decide_reference_use(transfer, /*has_created_at=*/true, use.receipt->get_transfer().fields,
                                 connections_.get_duplicate_window()) == ReferenceDecision::replay)
          return callback(create_replay_answer(use));
        finish_call();
      });
}

// The ledger retains the original for as long as a created_at up to the original's can execute. So the
// result depends on no clock and no duplicate window that this client knows.
void ReferenceResolver::submit_duplicate(TransferRequest transfer, const Receipt& original,
                                         Callback<TransferAnswer> callback, TimePoint deadline) {
  const TransferFields fields = original.get_transfer().fields;
  transfer.reference = fields.reference;
  // With the original's time and content, it would be the original's retry.
  const bool has_other_time_only = transfer.created_at > fields.created_at &&
                                   !is_uuid(normalize_reference(fields.reference)) &&
                                   has_same_content(transfer, fields);
  transfer.created_at =
      has_other_time_only ? fields.created_at - 1 : std::min(transfer.created_at, fields.created_at);
  auto handle_result = [original, callback = std::move(callback)](Result<TransferAnswer> result) {
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer == nullptr || answer->receipt) return callback(std::move(result));
    callback(create_other_content_error(original));
  };
  submitter_.submit_transfer(transfer.get_view(), {},
                             create_deadline_callback(connections_, deadline, std::move(handle_result)),
                             deadline);
}

}  // namespace lemark
