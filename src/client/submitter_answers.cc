// The half of Submitter that verifies answers, and prepares the next attempt of what they leave open.

#include "api/lost_entries.h"
#include "api/reference.h"
#include "client/original_transfer.h"
#include "client/payment_commands.h"
#include "client/submitter.h"
#include "rpc/compact_receipts.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// Bounds the effect of one replica's retry_delay_ms.
constexpr Duration max_retry_delay = 1s;
constexpr Duration postdated_retry_interval = 2s;
// It doubles with each replica that fails to answer.
constexpr Duration min_confirmation_timeout = 300ms;

Transfer to_transfer(const BatchItem& item) {
  const TransferFields& fields = item.fields;
  return {fields.operation,        fields.reference,    fields.created_at, fields.debtor_account,
          fields.creditor_account, fields.amount_minor, fields.currency,   item.payload};
}

TransferAnswer create_skipped_answer(SkipReason reason, const Transfer& transfer,
                                     const TransferCondition& condition,
                                     std::shared_ptr<BatchAttempts> attempts) {
  auto request = std::make_shared<TransferRequest>(TransferRequest::from_view(transfer));
  // The library may send it again.
  if (condition.options) request->condition = {.deadline = condition.deadline, .options = condition.options};
  return {.skip_reason = reason, .skipped_transfer = std::move(request), .attempts = std::move(attempts)};
}

TransferAnswer create_skipped_answer(SkipReason reason, const BatchItem& item,
                                     std::shared_ptr<BatchAttempts> attempts) {
  return create_skipped_answer(reason, to_transfer(item), item.condition, std::move(attempts));
}

// Ignores the spelling of the references, which the caller has compared.
bool has_same_fields(const TransferFields& stored, TransferFields sent) {
  sent.reference = stored.reference;
  return stored == sent;
}

void check_offsets(uint64_t first_offset, uint64_t count, size_t batch_size) {
  if (first_offset + count > batch_size) {
    throw_error(ErrorCode::invalid_argument, "offsets [{}, {}) exceed the batch size {}", first_offset,
                first_offset + count, batch_size);
  }
}

// Returns whether `leaf` has the content of `fields`. Throws unless it has their member, reference and time.
bool check_leaf_fields(const Leaf& leaf, const TransferFields& fields) {
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (transfer != nullptr && transfer->fields == fields) return true;
  if (transfer == nullptr || transfer->fields.member != fields.member ||
      normalize_reference(transfer->fields.reference) != normalize_reference(fields.reference) ||
      transfer->fields.created_at != fields.created_at) {
    throw_error(ErrorCode::bad_signature, "transaction {} is not the submitted transfer '{}'",
                format_transaction_id(leaf.id), fields.reference);
  }
  return has_same_fields(transfer->fields, fields);
}

// Interprets a second replica's answer about a transfer that the origin reported as too old to execute.
TransferAnswer check_expiry_answer(Result<TransferAnswer> result, const TransferFields& fields,
                                   BatchAttempts& attempts) {
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  auto& answer = std::get<TransferAnswer>(result);
  if (answer.receipt && !has_same_fields(answer.receipt->get_transfer().fields, fields))
    throw create_other_content_error(*answer.receipt);
  if (!answer.receipt && answer.status != TransferStatus::expired) {
    throw_error(ErrorCode::unavailable, "a second replica did not confirm that transfer '{}' expired",
                fields.reference);
  }
  answer.is_replay = answer.receipt && attempts.resolve_replay(answer.receipt->get_leaf());
  return std::move(answer);
}

size_t count_unanswered_transfers(const std::vector<TransferCall>& calls) {
  return calls.size() - std::ranges::count_if(calls, &TransferCall::is_answered);
}

}  // namespace

void Submitter::handle_update(uint64_t request_id, SubmitUpdate update, OriginStream::Delays delays) {
  const bool is_refusal = update.error && update.error->get_code() == ErrorCode::overloaded;
  if (update.is_final) {
    const bool has_entry = !update.error && !std::ranges::all_of(update.receipts, &ReceiptRun::is_replay);
    window_.record_response(request_id,
                            {has_entry ? std::optional(delays.queue_delay) : std::nullopt,
                             is_refusal ? std::optional(delays.retry_delay) : std::nullopt},
                            Clock::now());
    if (!queue_.is_empty() || !resend_ids_.empty()) schedule_wakeup({});
  }
  const auto position = batches_.find(request_id);
  if (position == batches_.end()) {
    if (update.is_final)
      abandoned_requests_.share_receipts(request_id, std::move(update), connections_.get_context());
    return;
  }
  Batch& batch = position->second;
  if (!batch.signed_batch || batch.is_confirming || resend_ids_.contains(request_id))
    throw_error(ErrorCode::invalid_argument, "request {} already has a final response", request_id);
  if (options_.on_pending) report_pending_runs(batch, update.pending);
  if (!update.is_final) return;
  const size_t unanswered_count = count_unanswered_transfers(batch.calls);
  const Skips skips = deliver_update(position, stream_.get_replica(), update);
  if (count_unanswered_transfers(batch.calls) < unanswered_count) stream_.record_receipt();
  const auto latency = std::chrono::duration_cast<Duration>(Clock::now() - batch.send_time);
  if (needs_confirmation(position, skips))
    return start_confirmation(position, skips, min_confirmation_timeout + 2 * latency);
  deliver_skips(batch, skips);

  if (count_unanswered_transfers(batch.calls) == 0) {
    pacer_.record_latency(latency);
    stream_.record_latency(latency);
    erase_batch(position);
  } else if (update.error && (!is_retryable(*update.error) || is_lost_entries_error(*update.error))) {
    fail_batch(position, *update.error);
  } else if (is_refusal) {
    handle_refusal(position, *update.error);
  } else if (update.error) {
    // After not_leader, the next origin gets the same attempt.
    if (update.error->get_code() != ErrorCode::not_leader)
      prepare_retry(position, *update.error, delays.retry_delay);
  } else if (std::ranges::count(update.skipped_transfers, SkipReason::out_of_order,
                                &SkippedTransfer::reason) == 0) {
    throw_error(ErrorCode::invalid_argument, "final response has an unanswered transfer and no error");
  } else if (batch.signed_batch->stream.value_or(StreamPosition()).follows_previous) {
    prepare_attempt(position, {});
  } else {
    prepare_retry(position, {ErrorCode::unavailable, "the first batch of the stream is out of order"});
  }
  if (!queue_.is_empty() || order_.find_next_batch()) return schedule_wakeup({});
  if (batches_.empty()) cancel_wakeup();
}

void Submitter::handle_refusal(BatchMap::iterator position, const Error& error) {
  auto& [batch_id, batch] = *position;
  connections_.get_context().get_tracker().record_overload(Clock::now());
  batch.failure_message = error.what();
  if (count_unanswered_transfers(batch.calls) < batch.calls.size()) {
    prepare_attempt(position, window_.get_resume_time());
  } else {
    resend_ids_.insert(batch_id);
  }
  schedule_wakeup(window_.get_resume_time());
}

void Submitter::report_pending_runs(const Batch& batch, const std::vector<PendingRun>& runs) const {
  for (const PendingRun& run : runs) {
    check_offsets(run.first_offset, run.count, batch.calls.size());
    for (uint32_t offset = 0; offset < run.count; ++offset) {
      options_.on_pending(batch.signed_batch->items[run.first_offset + offset].fields.reference,
                          {run.first_id.term, run.first_id.index + offset});
    }
  }
}

Submitter::Skips Submitter::deliver_update(BatchMap::iterator position, ReplicaId replica,
                                           SubmitUpdate& update) {
  Skips skips{replica};
  for (const uint32_t offset : update.expired_offsets) skips.reasons[offset] = std::nullopt;
  for (const auto& [offset, reason] : update.skipped_transfers) {
    if (reason != SkipReason::out_of_order) skips.reasons[offset] = reason;
  }
  if (!skips.reasons.empty()) check_offsets(skips.reasons.rbegin()->first, 1, position->second.calls.size());
  for (ReceiptRun& run : update.receipts) deliver_receipts(position, std::move(run), skips);
  return skips;
}

void Submitter::deliver_receipts(BatchMap::iterator position, ReceiptRun run, Skips& skips) {
  auto& [batch_id, batch] = *position;
  restore_leaves(*batch.signed_batch, run);
  const size_t count = run.receipts.leaves.size();
  check_offsets(run.first_offset, count, batch.calls.size());
  const auto range = connections_.get_context().verify_receipts(std::move(run.receipts));
  if (!run.is_replay) pacer_.record_commit_index(Receipt(range, 0).get_index(), Clock::now());
  for (uint32_t offset = 0; offset < count; ++offset) {
    Receipt receipt(range, offset);
    const uint32_t batch_offset = run.first_offset + offset;
    const Leaf leaf = receipt.get_leaf();
    if (!check_leaf_fields(leaf, batch.signed_batch->items[batch_offset].fields)) {
      // A transfer from before the duplicate window gets no AM05 entry, only the original's receipt. That
      // receipt does not prove that this transfer never executed.
      skips.reasons[batch_offset] = std::nullopt;
    } else if (!batch.calls[batch_offset].is_answered()) {
      const bool is_replay = batch.attempts->resolve_replay(leaf);
      if (!is_replay) {
        for (const uint64_t id : order_.remove_executed_batches(batch_id))
          index_unordered_batch(batches_.find(id));
      }
      if (!is_replay && offset == 0) expiry_horizon_.record_receipt(receipt);
      TransferAnswer answer{TransferStatus::committed, leaf.id, std::move(receipt), is_replay};
      if (is_opening_event(leaf)) {
        deliver_opening_event(std::move(answer), batch.calls[batch_offset], batch.deadline);
      } else {
        batch.calls[batch_offset].deliver_result(std::move(answer));
      }
    }
  }
}

// A retry gets the opening event even after the payment has ended.
void Submitter::deliver_opening_event(TransferAnswer answer, TransferCall& call, TimePoint deadline) {
  if (!answer.is_replay) {
    answer.status = TransferStatus::pending;
    answer.payment_state = PaymentState::queued;
    return call.deliver_result(std::move(answer));
  }
  const Receipt opening = answer.receipt.value();
  reader_.read_status(create_payment_query(opening), {.wait_while_pending = true, .deadline = deadline},
                      [opening, callback = call.take_callback()](Result<TransferAnswer> status) {
                        Result<TransferAnswer> result = check_payment_status(opening, std::move(status));
                        if (auto* current = std::get_if<TransferAnswer>(&result)) current->is_replay = true;
                        callback(std::move(result));
                      });
}

bool Submitter::needs_confirmation(BatchMap::iterator position, const Skips& skips) const {
  // A flagged transfer never creates an entry before its search.
  const auto is_certain = [&](const auto& entry) {
    const TransferCondition& condition = position->second.signed_batch->items[entry.first].condition;
    return condition.identity && condition.identity->is_flagged && !condition.searched_id;
  };
  return !std::ranges::all_of(skips.reasons, is_certain) && order_.contains_batch(position->first) &&
         std::popcount(connections_.get_context().get_tracker().get_voters()) > 1;
}

void Submitter::start_confirmation(BatchMap::iterator position, const Skips& skips, Duration timeout) {
  Batch& batch = position->second;
  ReplicaTracker& tracker = connections_.get_context().get_tracker();
  const TimePoint now = Clock::now();
  const ReplicaSet excluded_replicas = batch.confirming_replicas | to_replica_set(skips.replica);
  const ReplicaId replica =
      tracker.select_read_replica(connections_.get_spread_index(), excluded_replicas, now);
  const bool is_last = (tracker.get_healthy_voters(now) & ~excluded_replicas & ~to_replica_set(replica)) == 0;
  batch.confirming_replicas = is_last ? 0 : batch.confirming_replicas | to_replica_set(replica);
  batch.is_confirming = true;
  auto handle_result = [=, this, batch_id = position->first](Result<SubmitUpdate> result) {
    const auto current = batches_.find(batch_id);
    if (current == batches_.end() || connections_.is_closed()) return;
    current->second.is_confirming = false;
    schedule_wakeup({});
    const Result<Skips> other_skips = capture_error([&] {
      if (const auto* error = std::get_if<Error>(&result)) throw *error;
      auto& update = std::get<SubmitUpdate>(result);
      Skips reported = deliver_update(current, replica, update);
      if (update.error && reported.reasons.empty()) throw attribute_error(replica, *update.error);
      return reported;
    });
    const auto* error = std::get_if<Error>(&other_skips);
    if (error == nullptr) return finish_confirmation(current, skips, std::get<Skips>(other_skips));
    connections_.get_context().get_tracker().record_failure(replica, Clock::now());
    is_last ? prepare_retry(current, *error)
            : start_confirmation(current, skips, std::min(2 * timeout, options_.timeout));
  };
  v1::SubmitRequest request;
  SubmitStream::encode_request({position->first, batch.signed_batch, batch.submission_time, batch.deadline},
                               options_, request);
  request.set_omit_pending(true);
  connections_.start_call<SubmitUpdate, v1::SubmitResponse>(replica, "Ledger/Submit", request, now + timeout,
                                                            std::move(handle_result));
}

// The reasons may differ, since the ledger changes between the two executions.
void Submitter::finish_confirmation(BatchMap::iterator position, Skips skips, const Skips& other_skips) {
  std::erase_if(skips.reasons, [&](const auto& entry) { return !other_skips.reasons.contains(entry.first); });
  if (!skips.reasons.empty()) stream_.record_receipt();
  deliver_skips(position->second, skips);
  if (!skips.reasons.empty()) return prepare_attempt(position, {});
  prepare_retry(position,
                attribute_error(skips.replica, {ErrorCode::unavailable,
                                                "no other replica has confirmed a skipped transfer"}));
}

void Submitter::deliver_skips(Batch& batch, const Skips& skips) {
  for (const auto& [offset, reason] : skips.reasons) {
    if (batch.calls[offset].is_answered()) continue;
    const BatchItem& item = batch.signed_batch->items[offset];
    if (reason) {
      batch.calls[offset].deliver_result(create_skipped_answer(*reason, item, batch.attempts));
    } else {
      confirm_expiry(batch, offset, skips.replica);
    }
  }
}

void Submitter::confirm_expiry(Batch& batch, uint32_t offset, ReplicaId unconfirmed_replica) {
  const TransferFields& fields = batch.signed_batch->items[offset].fields;
  const ReferenceKey key{std::string(fields.member), std::string(fields.reference), fields.created_at};
  reader_.read_status({.key = key, .include_receipt = true},
                      {.unconfirmed_replica = unconfirmed_replica, .deadline = batch.deadline},
                      [signed_batch = batch.signed_batch, offset, attempts = batch.attempts,
                       callback = batch.calls[offset].take_callback()](Result<TransferAnswer> result) {
                        const BatchItem& item = signed_batch->items[offset];
                        const auto* answer = std::get_if<TransferAnswer>(&result);
                        if (item.condition.is_checked && answer != nullptr && answer->receipt)
                          return callback(create_skipped_answer(SkipReason::reference_used, item, attempts));
                        callback(capture_error(
                            [&] { return check_expiry_answer(std::move(result), item.fields, *attempts); }));
                      });
}

void Submitter::look_up_denied_transfers(Batch& batch, const Error& error) {
  auto next_call = batch.calls.begin();
  const auto look_up_transfer = [&](const Transfer& transfer, const TransferCondition& condition) {
    TransferCall& call = *next_call++;
    // The sender of a payment with an identity makes its own lookups.
    if (call.is_answered() || condition.identity) return false;
    call.relations.link.record_failure(error);
    look_up_denied_transfer(transfer, condition, error, batch.attempts, batch.deadline, call.take_callback());
    return false;
  };
  if (batch.builder) return batch.builder->remove_transfers(look_up_transfer);
  if (!batch.signed_batch) return;
  for (const BatchItem& item : batch.signed_batch->items) look_up_transfer(to_transfer(item), item.condition);
}

void Submitter::look_up_denied_transfer(const Transfer& transfer, const TransferCondition& condition,
                                        const Error& error, std::shared_ptr<BatchAttempts> attempts,
                                        TimePoint deadline, Callback<TransferAnswer> callback) {
  const ReferenceKey key{connections_.get_name(), std::string(transfer.reference), transfer.created_at};
  reader_.read_status(
      {.key = key, .include_receipt = true}, {.wait_while_pending = true, .deadline = deadline},
      [skipped = create_skipped_answer(SkipReason::reference_used, transfer, condition, std::move(attempts)),
       is_checked = condition.is_checked, error,
       callback = std::move(callback)](Result<TransferAnswer> result) {
        if (const auto* failure = std::get_if<Error>(&result))
          return callback(is_retryable(*failure) ? mark_outcome_unknown(*failure) : error);
        auto& answer = std::get<TransferAnswer>(result);
        if (!answer.receipt) return callback(error);
        if (is_checked) return callback(skipped);
        const TransferFields fields = answer.receipt->get_transfer().fields;
        const TransferRequest& request = *skipped.skipped_transfer;
        if (request.created_at != fields.created_at || !has_same_content(request, fields))
          return callback(error);
        answer.is_replay = skipped.is_replay_of(*answer.receipt);
        callback(std::move(result));
      });
}

void Submitter::prepare_attempt(BatchMap::iterator position, TimePoint retry_time) {
  auto& [batch_id, batch] = *position;
  if (count_unanswered_transfers(batch.calls) == 0) return erase_batch(position);
  const SharedBatch attempt = std::exchange(batch.signed_batch, nullptr);
  BatchBuilder& builder = batch.builder.emplace(connections_.get_name(), batch.byte_count);
  size_t answered_bytes = 0;
  batch.max_created_at = 0;
  for (size_t offset = 0; offset < batch.calls.size(); ++offset) {
    const BatchItem& item = attempt->items[offset];
    if (!batch.calls[offset].is_answered()) {
      builder.add_transfer(to_transfer(item), item.condition);
      batch.max_created_at = std::max(batch.max_created_at, item.fields.created_at);
    } else {
      answered_bytes += estimate_transfer_bytes(to_transfer(item));
    }
  }
  std::erase_if(batch.calls, std::mem_fn(&TransferCall::is_answered));
  batch.byte_count -= answered_bytes;
  in_flight_bytes_ -= answered_bytes;
  queue_.release_bytes(answered_bytes);
  if (order_.contains_batch(batch_id)) order_.add_waiting_batch(batch_id);
  min_created_at_ = std::min(min_created_at_, batch.max_created_at);
  set_retry_time(position, retry_time);
  schedule_wakeup(retry_time);
}

void Submitter::prepare_retry(BatchMap::iterator position, const Error& error, Duration retry_delay) {
  auto& [batch_id, batch] = *position;
  if (count_unanswered_transfers(batch.calls) == 0) return erase_batch(position);
  const Timestamp max_current_time = get_current_timestamp() + min_postdating.count();
  bool is_postdated = error.get_code() == ErrorCode::unavailable;
  for (size_t offset = 0; offset < batch.calls.size(); ++offset)
    is_postdated &= batch.calls[offset].is_answered() ||
                    batch.signed_batch->items[offset].fields.created_at > max_current_time;
  if (is_postdated) order_.remove_batch(batch_id);
  const Duration delay = is_postdated ? postdated_retry_interval
                                      : std::min(retry_delay, max_retry_delay) + batch.backoff.take_delay();
  prepare_attempt(position, Clock::now() + delay);
  set_postdated(batch, is_postdated);
  batch.failure_message = error.what();
}

}  // namespace lemark
