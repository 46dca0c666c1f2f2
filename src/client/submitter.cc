#include "client/submitter.h"

#include "api/reference.h"
#include "client/original_transfer.h"
#include "receipt/recovery.h"
#include "rpc/compact_receipts.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// How often deadlines, retries and the origin's silence are checked while transfers wait.
constexpr Duration check_interval = 5ms;
// The same while the origin responds and no batch waits for a retry.
constexpr Duration relaxed_check_interval = 30ms;
// Bounds the effect of one replica's retry_delay_ms.
constexpr Duration max_retry_delay = 1s;
// A replica executes a transfer that is up to 5 s ahead of ledger time. One that it has refused further ahead
// of this host's clock than the first value is sent again only at this interval.
constexpr Duration min_postdating = 5s;
constexpr Duration postdated_retry_interval = 2s;
// Replicas of the initial format version spend about this many times as long on a batch.
constexpr int initial_format_pacing_factor = 5;

Transfer to_transfer(const BatchItem& item) {
  const TransferFields& fields = item.fields;
  return {fields.operation,        fields.reference,    fields.created_at, fields.debtor_account,
          fields.creditor_account, fields.amount_minor, fields.currency,   item.payload};
}

// Ignores a `spelling` that is not one of the transfer's reference.
TransferAnswer create_unsent_answer(const BatchItem& item, std::shared_ptr<BatchAttempts> attempts,
                                    std::string_view spelling = {}) {
  TransferRequest transfer = TransferRequest::from_view(to_transfer(item));
  if (normalize_reference(spelling) == transfer.reference) transfer.reference = spelling;
  return {.unsent_transfer = std::make_shared<TransferRequest>(std::move(transfer)),
          .attempts = std::move(attempts)};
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
  if (transfer == nullptr || transfer->fields.member != fields.member ||
      transfer->fields.reference != fields.reference || transfer->fields.created_at != fields.created_at) {
    throw_error(ErrorCode::bad_signature, "transaction {} is not the submitted transfer '{}'",
                format_transaction_id(leaf.id), fields.reference);
  }
  return transfer->fields == fields;
}

// Interprets a second replica's answer about a transfer that the origin reported as too old to execute.
TransferAnswer check_expiry_answer(Result<TransferAnswer> result, TransferFields fields,
                                   BatchAttempts& attempts) {
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  auto& answer = std::get<TransferAnswer>(result);
  if (answer.receipt) fields.reference = answer.receipt->get_transfer().fields.reference;  // Any spelling.
  if (answer.receipt && answer.receipt->get_transfer().fields != fields)
    throw create_other_content_error(*answer.receipt);
  if (!answer.receipt && answer.status != TransferStatus::expired) {
    throw_error(ErrorCode::unavailable, "a second replica did not confirm that transfer '{}' expired",
                fields.reference);
  }
  answer.is_replay = answer.receipt && attempts.resolve_replay(answer.receipt->get_leaf(), true);
  return std::move(answer);
}

bool has_unanswered_transfer(const std::vector<Callback<TransferAnswer>>& callbacks) {
  return !std::ranges::all_of(callbacks, std::logical_not{});
}

bool requires_check(const std::vector<SendCondition>& conditions) {
  return std::ranges::any_of(conditions, &SendCondition::requires_unused_reference);
}

bool is_postdated(const SignedBatch& batch) {
  const Timestamp min_time = get_current_timestamp() + min_postdating.count();
  return std::ranges::all_of(batch.items,
                             [&](const BatchItem& item) { return item.fields.created_at > min_time; });
}

// An exception of the callback must not pass for an error in the replica's response.
void run_callback(Callback<TransferAnswer>& callback, Result<TransferAnswer> result) noexcept {
  if (callback) std::exchange(callback, nullptr)(std::move(result));
}

}  // namespace

Submitter::Submitter(Connections& connections, Reader& reader)
    : connections_(connections),
      options_(connections.get_options()),
      reader_(reader),
      queue_(connections.get_name(), options_),
      merger_(options_.max_queue_bytes,
              [this](const TransferRequest& request, Callback<TransferAnswer> callback, TimePoint deadline) {
                enqueue_transfer(
                    request, std::move(callback), deadline,
                    {is_uuid(request.reference) ? ReferenceCheck::any_age : ReferenceCheck::spellings});
              }),
      stream_(connections, {.on_ready = [this] { resend_batches(); },
                            .on_update = std::bind_front(&Submitter::handle_update, this),
                            .on_failure = [this](const Error& error) { handle_stream_failure(error); }}) {}

void Submitter::submit_transfer(const TransferRequest& request, Callback<TransferAnswer> callback) {
  merger_.submit_transfer(request, std::move(callback), Clock::now() + options_.timeout);
}

void Submitter::submit_transfer(const TransferRequest& request, Callback<TransferAnswer> callback,
                                SendCondition condition) {
  enqueue_transfer(request, std::move(callback), Clock::now() + options_.timeout, condition);
}

void Submitter::enqueue_transfer(const TransferRequest& request, Callback<TransferAnswer> callback,
                                 TimePoint deadline, SendCondition condition) {
  try {
    validate_transfer(request.get_view());
    if (request.condition != TransferCondition())
      throw_error(ErrorCode::invalid_argument, "a transfer with a condition requires format version 4");
  } catch (const Error& error) {
    return callback(error);
  }
  const Result<bool> needs_wakeup = queue_.push_transfer(request.get_view(), callback, deadline, condition);
  if (const auto* error = std::get_if<Error>(&needs_wakeup)) return callback(*error);
  if (std::get<bool>(needs_wakeup)) connections_.get_executor().post_task([this] { advance_state(); });
}

void Submitter::fail_transfers(const Error& error) {
  while (!batches_.empty()) fail_batch(batches_.begin(), error);
  while (auto batch = queue_.take_batch(true)) fail_queued_batch(*batch, error);
}

void Submitter::advance_state() {
  if (connections_.is_closed()) return fail_transfers(Connections::create_closed_error());
  if (batches_.empty() && queue_.is_empty()) return;
  const TimePoint now = Clock::now();
  connections_.get_context().reload_configurations();
  stream_.maintain_stream(now);
  if (now >= next_check_time_) {
    check_deadlines(now);
    const bool is_relaxed =
        stream_.is_responsive(now + relaxed_check_interval) && now >= resume_time_ &&
        std::ranges::none_of(batches_, [](const auto& entry) { return entry.second.retry_time.has_value(); });
    next_check_time_ = now + (is_relaxed ? relaxed_check_interval : check_interval);
  }
  release_held_batches();
  if (stream_.accepts_batches() && now >= resume_time_) send_waiting_transfers(now);
  const TimePoint partial_time = get_next_partial_time();
  schedule_wakeup(partial_time > now && !queue_.is_empty() ? std::min(partial_time, next_check_time_)
                                                           : next_check_time_);
}

void Submitter::schedule_wakeup(TimePoint time) {
  if (time >= wakeup_time_) return;
  cancel_wakeup();
  wakeup_time_ = time;
  wakeup_timer_ = connections_.get_executor().schedule_task(time, [this] {
    wakeup_time_ = TimePoint::max();
    advance_state();
  });
}

void Submitter::cancel_wakeup() {
  if (std::exchange(wakeup_time_, TimePoint::max()) != TimePoint::max())
    connections_.get_executor().cancel_task(wakeup_timer_);
}

void Submitter::fail_overdue_batches(TimePoint now) {
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto position = next++;
    if (now < position->second.deadline) continue;
    const Batch& batch = position->second;
    const std::string message = batch.quorum ? batch.quorum->describe_failure() : batch.failure_message;
    fail_batch(position, create_timeout_error(options_.timeout,
                                              message.empty() ? stream_.describe_failure() : message));
  }
  while (auto batch = queue_.take_overdue_batch(now)) {
    fail_queued_batch(*batch, create_timeout_error(options_.timeout, stream_.describe_failure()));
  }
}

void Submitter::drop_late_batches(TimePoint now) {
  static const Error error(
      ErrorCode::overloaded,
      "the transfer was not sent, because the ledger is too busy to answer it within the timeout");
  const Duration margin = window_.get_drop_margin(options_.timeout, now);
  if (margin == Duration::zero()) return;
  while (auto batch = queue_.take_overdue_batch(now + margin)) {
    window_.record_drop(now);
    connections_.get_context().get_tracker().record_overload(now);
    fail_queued_batch(*batch, error);
  }
}

void Submitter::check_deadlines(TimePoint now) {
  fail_overdue_batches(now);
  for (auto next = batches_.begin(); next != batches_.end() && stream_.accepts_batches();) {
    const auto position = next++;
    if (now >= position->second.retry_time.value_or(TimePoint::max()) && window_.has_capacity(0))
      send_batch(position);
  }
}

TimePoint Submitter::get_next_partial_time() const {
  if (batches_.empty()) return {};
  const Duration interval = pacer_.get_interval(options_);
  return last_batch_time_ + interval * (stream_.has_origins() ? 1 : initial_format_pacing_factor);
}

void Submitter::send_waiting_transfers(TimePoint now) {
  drop_late_batches(now);
  while (in_flight_bytes_ - postdated_bytes_ < options_.max_in_flight_bytes &&
         window_.has_capacity(batches_.size() - postdated_batch_count_)) {
    std::optional<TransferBatch> queued = queue_.take_batch(now >= get_next_partial_time());
    if (!queued) return;
    const auto position = batches_.try_emplace(batches_.end(), ++last_request_id_);
    sign_queued_batch(position->second, std::move(*queued));
    last_batch_time_ = now;
    send_batch(position);
  }
}

void Submitter::sign_queued_batch(Batch& batch, TransferBatch queued) {
  batch.format_version = stream_.get_format_version();
  const auto configuration = connections_.get_context().get_configuration();
  const SigningKey& key = connections_.get_key();
  if (batch.check_time && requires_check(queued.conditions)) {
    BatchCondition condition{*batch.check_time};
    for (const SendCondition& entry : queued.conditions)
      condition.is_checked.push_back(entry.requires_unused_reference());
    batch.signed_batch = std::move(queued.builder).sign_batch(configuration->origin, key, condition);
  } else {
    batch.signed_batch =
        std::move(queued.builder).sign_batch(configuration->origin, key, batch.format_version);
  }
  batch.quorum = nullptr;
  batch.callbacks = std::move(queued.callbacks);
  batch.conditions = std::move(queued.conditions);
  batch.deadline = queued.deadline;
  batch.byte_count = queued.byte_count;
  in_flight_bytes_ += batch.byte_count;
}

void Submitter::send_batch(BatchMap::iterator position) {
  Batch& batch = position->second;
  set_postdated(batch, false);
  batch.attempts->mark_unanswered();
  bool has_changed = batch.format_version != stream_.get_format_version();
  if (has_changed) batch.is_checked = false;
  // A replica of the initial format version ignores the checks.
  for (size_t offset = 0; !stream_.has_origins() && offset < batch.conditions.size(); ++offset) {
    if (batch.conditions[offset].check != ReferenceCheck::any_age) continue;
    return_transfer(batch, offset);
    has_changed = true;
  }
  has_changed |= return_transfers_of_other_recovery(batch);
  if (has_changed && !has_unanswered_transfer(batch.callbacks)) return erase_batch(position);
  if (has_changed) sign_unanswered_transfers(batch);
  batch.retry_time.reset();
  if (!batch.is_checked && !batch.quorum && requires_check(batch.conditions)) start_quorum(position);
  batch.is_held = batch.quorum || (!blocking_ids_.empty() && *blocking_ids_.begin() < position->first);
  if (batch.is_held || has_old_check(batch)) {
    blocking_ids_.insert(position->first);
  } else {
    blocking_ids_.erase(position->first);
  }
  if (batch.is_held) return;
  batch.attempts->add_attempt(batch.signed_batch->signature_commitment);
  batch.send_time = Clock::now();
  window_.record_request(position->first, batch.send_time);
  SubmitStream::Request request{position->first, batch.signed_batch, std::nullopt, batch.deadline};
  request.reference_checks.reserve(batch.conditions.size());
  for (const auto& [check, lookup_index, recovery_salt] : batch.conditions) {
    request.reference_checks.push_back(check);
    if (lookup_index)
      request.lookup_index = std::min(request.lookup_index.value_or(*lookup_index), *lookup_index);
  }
  stream_.send_batch(std::move(request));
}

void Submitter::start_quorum(BatchMap::iterator position) {
  Batch& batch = position->second;
  ReferenceQuery query;
  std::vector<uint32_t> offsets;
  for (uint32_t offset = 0; offset < batch.conditions.size(); ++offset) {
    if (!batch.conditions[offset].requires_unused_reference()) continue;
    const BatchItem& item = batch.signed_batch->items[offset];
    query.items.push_back({std::string(item.fields.reference), get_content_tag(item.transfer_digest),
                           batch.conditions[offset].lookup_index});
    offsets.push_back(offset);
  }
  // The batch owns the quorum, so `position` is valid in the callback.
  batch.quorum = std::make_shared<ReferenceQuorum>(
      connections_, query, batch.deadline,
      [this, position, offsets = std::move(offsets)](const Result<ReferenceAnswer>& result) {
        finish_quorum(position, offsets, result);
        release_held_batches();
      });
  batch.quorum->start_calls(stream_.get_replica());
}

void Submitter::finish_quorum(BatchMap::iterator position, std::span<const uint32_t> offsets,
                              const Result<ReferenceAnswer>& result) {
  if (const auto* error = std::get_if<Error>(&result)) return fail_batch(position, *error);
  Batch& batch = position->second;
  const auto& answer = std::get<ReferenceAnswer>(result);
  for (const auto& [offset, spelling] : answer.used_references)
    return_transfer(batch, offsets[offset], spelling);
  if (!has_unanswered_transfer(batch.callbacks)) return erase_batch(position);
  batch.is_checked = true;
  batch.check_time =
      answer.format_version >= guarded_format_version ? std::optional(answer.check_time) : std::nullopt;
  sign_unanswered_transfers(batch);
}

bool Submitter::has_old_check(const Batch& batch) const {
  if (!batch.signed_batch->check_time) return false;
  const Duration window =
      std::chrono::seconds(connections_.get_context().get_configuration()->duplicate_window_seconds);
  return *batch.signed_batch->check_time + window.count() / 2 < get_current_timestamp() &&
         !is_postdated(*batch.signed_batch);
}

void Submitter::release_held_batches() {
  while (!blocking_ids_.empty() && stream_.accepts_batches()) {
    const auto position = batches_.find(*blocking_ids_.begin());
    if (!position->second.is_held || position->second.quorum) return;
    send_batch(position);
  }
}

void Submitter::resend_batches() {
  window_.clear_requests();
  fail_overdue_batches(Clock::now());
  for (auto next = batches_.begin(); next != batches_.end();) send_batch(next++);
  schedule_wakeup({});
}

void Submitter::handle_stream_failure(const Error& error) {
  if (error.get_code() == ErrorCode::permission_denied) {
    connections_.confirm_refusal(stream_.get_configuration_number(), [this, error](bool is_final) {
      if (is_final && !stream_.is_ready()) fail_transfers(error);
    });
  } else if (!is_retryable(error)) {
    fail_transfers(error);
  }
  next_check_time_ = {};
  schedule_wakeup({});
}

void Submitter::handle_update(uint64_t request_id, SubmitUpdate update, Duration retry_delay) {
  if (update.is_final) {
    if (update.error && update.error->get_code() == ErrorCode::overloaded)
      window_.record_overload(request_id, Clock::now());
    window_.record_response(request_id,
                            !update.error && !std::ranges::all_of(update.receipts, &ReceiptRun::is_replay),
                            Clock::now());
    if (!queue_.is_empty()) schedule_wakeup({});
  }
  const auto position = batches_.find(request_id);
  if (position == batches_.end()) return;  // It has timed out.
  Batch& batch = position->second;
  if (options_.on_pending) report_pending_runs(batch, update.pending);
  for (ReceiptRun& run : update.receipts) deliver_receipts(batch, std::move(run));
  for (const uint32_t offset : update.expired_offsets) confirm_expiry(batch, offset);
  if (!update.is_final) return;
  // The origin also refuses a batch that it has sent, and that the leader can have ordered.
  if (update.is_lookup_stale) batch.attempts->mark_unanswered();
  const bool has_returned_transfer = return_refused_transfers(batch, update);
  if (update.is_lookup_stale) {
    batch.is_checked = false;
    for (const uint64_t id : blocking_ids_) batches_.at(id).is_checked = false;
  }

  if (!has_unanswered_transfer(batch.callbacks)) {
    const auto latency = std::chrono::duration_cast<Duration>(Clock::now() - batch.send_time);
    pacer_.record_latency(latency);
    stream_.record_latency(latency);
    erase_batch(position);
  } else if (!update.error) {
    throw_error(ErrorCode::invalid_argument, "final response has an unanswered transfer and no error");
  } else if (has_returned_transfer) {
    sign_unanswered_transfers(batch);
    send_batch(position);
  } else if (is_retryable(*update.error)) {
    prepare_retry(batch, *update.error, retry_delay);
  } else {
    fail_batch(position, *update.error);
  }
  if (!queue_.is_empty()) return schedule_wakeup({});
  if (batches_.empty()) cancel_wakeup();
}

void Submitter::return_transfer(Batch& batch, size_t offset, std::string_view spelling) {
  run_callback(batch.callbacks[offset],
               create_unsent_answer(batch.signed_batch->items[offset], batch.attempts, spelling));
}

bool Submitter::return_transfers_of_other_recovery(Batch& batch) const {
  std::optional<uint64_t> current_salt;
  bool has_returned = false;
  for (size_t offset = 0; offset < batch.conditions.size(); ++offset) {
    const std::optional<uint64_t>& salt = batch.conditions[offset].recovery_salt;
    if (salt && !current_salt)
      current_salt = get_last_recovery_salt(*connections_.get_context().get_configurations());
    if (!salt || salt == current_salt) continue;
    return_transfer(batch, offset);
    has_returned = true;
  }
  return has_returned;
}

bool Submitter::return_refused_transfers(Batch& batch, const SubmitUpdate& update) {
  bool has_returned = false;
  for (const auto& [offset, spelling] : update.used_references) {
    check_offsets(offset, 1, batch.callbacks.size());
    if (batch.conditions[offset].check == ReferenceCheck::none) continue;
    return_transfer(batch, offset, spelling);
    has_returned = true;
  }
  for (size_t offset = 0; update.is_lookup_stale && offset < batch.conditions.size(); ++offset) {
    if (!batch.conditions[offset].lookup_index) continue;
    return_transfer(batch, offset);
    has_returned = true;
  }
  return has_returned;
}

void Submitter::report_pending_runs(const Batch& batch, const std::vector<PendingRun>& runs) const {
  for (const PendingRun& run : runs) {
    check_offsets(run.first_offset, run.count, batch.callbacks.size());
    for (uint32_t offset = 0; offset < run.count; ++offset) {
      options_.on_pending(batch.signed_batch->items[run.first_offset + offset].fields.reference,
                          {run.first_id.term, run.first_id.index + offset});
    }
  }
}

void Submitter::deliver_receipts(Batch& batch, ReceiptRun run) {
  restore_leaves(*batch.signed_batch, run);
  const size_t count = run.receipts.leaves.size();
  check_offsets(run.first_offset, count, batch.callbacks.size());
  const auto range = connections_.get_context().verify_receipts(std::move(run.receipts));
  if (!run.is_replay) pacer_.record_commit_index(Receipt(range, 0).get_index(), Clock::now());
  for (size_t offset = 0; offset < count; ++offset) {
    Receipt receipt(range, offset);
    const size_t batch_offset = run.first_offset + offset;
    const Leaf leaf = receipt.get_leaf();
    if (check_leaf_fields(leaf, batch.signed_batch->items[batch_offset].fields)) {
      if (batch.callbacks[batch_offset]) stream_.record_receipt();
      if (std::get<TransferBody>(leaf.body).result.outcome == Outcome::duplicate &&
          batch.conditions[batch_offset].requires_unused_reference()) {
        if (!run.is_replay) batch.attempts->add_executed_entry(leaf.id.index);
        return_transfer(batch, batch_offset);
        continue;
      }
      const bool is_replay = batch.attempts->resolve_replay(leaf, run.is_replay);
      run_callback(batch.callbacks[batch_offset],
                   TransferAnswer{TransferStatus::committed, leaf.id, std::move(receipt), is_replay});
    } else {
      // A transfer from before the duplicate window gets no AM05 entry, only the original's receipt. That
      // receipt does not prove that this transfer never executed, so a second replica is asked.
      confirm_expiry(batch, static_cast<uint32_t>(batch_offset));
    }
  }
}

void Submitter::confirm_expiry(Batch& batch, uint32_t offset) {
  check_offsets(offset, 1, batch.callbacks.size());
  if (!batch.callbacks[offset]) return;
  const TransferFields& fields = batch.signed_batch->items[offset].fields;
  const ReferenceKey key{std::string(fields.member), std::string(fields.reference), fields.created_at};
  reader_.read_status(
      {.key = key, .include_receipt = true, .any_spelling = true},
      {.unconfirmed_replica = stream_.get_replica()},
      [signed_batch = batch.signed_batch, offset, condition = batch.conditions[offset],
       attempts = batch.attempts,
       callback = std::exchange(batch.callbacks[offset], nullptr)](Result<TransferAnswer> result) {
        const auto* answer = std::get_if<TransferAnswer>(&result);
        if (condition.requires_unused_reference() && answer != nullptr && answer->receipt)
          return callback(create_unsent_answer(signed_batch->items[offset], attempts));
        callback(capture_error([&] {
          return check_expiry_answer(std::move(result), signed_batch->items[offset].fields, *attempts);
        }));
      });
}

void Submitter::sign_unanswered_transfers(Batch& batch) {
  set_postdated(batch, false);
  TransferBatch remainder{.builder = {connections_.get_name(), batch.byte_count}, .deadline = batch.deadline};
  for (size_t offset = 0; offset < batch.callbacks.size(); ++offset) {
    if (!batch.callbacks[offset]) continue;
    const Transfer transfer = to_transfer(batch.signed_batch->items[offset]);
    remainder.builder.add_transfer(transfer);
    remainder.conditions.push_back(batch.conditions[offset]);
    remainder.callbacks.push_back(std::move(batch.callbacks[offset]));
    remainder.byte_count += estimate_transfer_bytes(transfer);
  }
  in_flight_bytes_ -= batch.byte_count;
  queue_.release_bytes(batch.byte_count - remainder.byte_count);
  sign_queued_batch(batch, std::move(remainder));
}

void Submitter::prepare_retry(Batch& batch, const Error& error, Duration retry_delay) {
  if (std::ranges::any_of(batch.callbacks, std::logical_not{})) sign_unanswered_transfers(batch);
  batch.retry_time = Clock::now() + std::min(retry_delay, max_retry_delay) + batch.backoff.take_delay();
  if (error.get_code() == ErrorCode::unavailable && is_postdated(*batch.signed_batch)) {
    set_postdated(batch, true);
    batch.retry_time = Clock::now() + postdated_retry_interval;
  }
  next_check_time_ = std::min(next_check_time_, *batch.retry_time);
  schedule_wakeup(next_check_time_);
  if (error.get_code() != ErrorCode::not_leader) batch.failure_message = error.what();
  if (error.get_code() == ErrorCode::overloaded && options_.uses_congestion_control)
    resume_time_ = std::max(resume_time_, *batch.retry_time);
}

void Submitter::set_postdated(Batch& batch, bool is_postdated) {
  if (std::exchange(batch.is_postdated, is_postdated) == is_postdated) return;
  postdated_batch_count_ = is_postdated ? postdated_batch_count_ + 1 : postdated_batch_count_ - 1;
  postdated_bytes_ = is_postdated ? postdated_bytes_ + batch.byte_count : postdated_bytes_ - batch.byte_count;
}

void Submitter::fail_batch(BatchMap::iterator position, const Error& error) {
  auto callbacks = std::move(position->second.callbacks);
  erase_batch(position);
  for (auto& callback : callbacks) run_callback(callback, error);
}

void Submitter::erase_batch(BatchMap::iterator position) {
  set_postdated(position->second, false);
  in_flight_bytes_ -= position->second.byte_count;
  queue_.release_bytes(position->second.byte_count);
  if (blocking_ids_.erase(position->first) > 0 && !connections_.is_closed()) schedule_wakeup({});
  batches_.erase(position);
}

void Submitter::fail_queued_batch(TransferBatch& batch, const Error& error) {
  queue_.release_bytes(batch.byte_count);
  for (auto& callback : batch.callbacks) run_callback(callback, error);
}

}  // namespace lemark
