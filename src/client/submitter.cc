#include "client/submitter.h"

#include "api/lost_entries.h"
#include "api/reference.h"
#include "client/original_transfer.h"
#include "client/payment_commands.h"
#include "rpc/compact_receipts.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// A backlog is signed in parts of this many batches, so that the loop reads a refusal in between.
constexpr int max_iteration_batch_count = 128;
constexpr size_t min_unpaced_write_bytes = size_t{16} << 10;
// Bounds the effect of one replica's retry_delay_ms.
constexpr Duration max_retry_delay = 1s;
// A replica executes a transfer that is up to 5 s ahead of ledger time. One that it has refused further ahead
// of this host's clock than the first value is sent again only at this interval.
constexpr Duration min_postdating = 5s;
constexpr Duration postdated_retry_interval = 2s;
// It doubles with each replica that fails to answer.
constexpr Duration min_confirmation_timeout = 300ms;

Transfer to_transfer(const BatchItem& item) {
  const TransferFields& fields = item.fields;
  return {fields.operation,        fields.reference,    fields.created_at, fields.debtor_account,
          fields.creditor_account, fields.amount_minor, fields.currency,   item.payload};
}

TransferAnswer create_skipped_answer(SkipReason reason, const BatchItem& item,
                                     std::shared_ptr<BatchAttempts> attempts) {
  auto transfer = std::make_shared<TransferRequest>(TransferRequest::from_view(to_transfer(item)));
  // The library may send it again.
  if (item.condition.options)
    transfer->condition = {.deadline = item.condition.deadline, .options = item.condition.options};
  return {.skip_reason = reason, .skipped_transfer = std::move(transfer), .attempts = std::move(attempts)};
}

uint64_t generate_stream_id() {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  fill_random_bytes(bytes);
  return std::bit_cast<uint64_t>(bytes);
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

size_t count_unanswered_transfers(const std::vector<Callback<TransferAnswer>>& callbacks) {
  return callbacks.size() - std::ranges::count_if(callbacks, std::logical_not{});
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
      queue_(connections.get_name(), options_, connections.get_key().is_external()),
      order_(generate_stream_id()),
      stream_(connections, {.on_ready = [this] { handle_stream_start(); },
                            .on_update = std::bind_front(&Submitter::handle_update, this),
                            .on_failure = [this](const Error& error) { handle_stream_failure(error); }}) {}

void Submitter::submit_transfer(const Transfer& transfer, const TransferCondition& condition,
                                Callback<TransferAnswer> callback, TimePoint deadline) {
  try {
    validate_transfer(transfer, condition);
  } catch (const Error& error) {
    return callback(error);
  }
  const Result<bool> needs_wakeup = queue_.push_transfer(transfer, condition, callback, deadline);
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
    next_check_time_ = stream_.get_next_check_time(now);
    check_deadlines(now);
  }
  send_batches(now);
  if (window_.get_resume_time() > now) schedule_wakeup(window_.get_resume_time());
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

// A batch without a failure of its own has waited for the oldest one, or for the origin.
void Submitter::fail_overdue_batches(TimePoint now) {
  const std::string oldest_message = batches_.empty() ? "" : batches_.begin()->second.failure_message;
  const auto create_error = [&](const std::string& message) {
    const std::string& cause = message.empty() ? oldest_message : message;
    return create_timeout_error(options_.timeout, cause.empty() ? stream_.describe_failure() : cause);
  };
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto position = next++;
    if (now >= position->second.deadline)
      fail_batch(position, create_error(position->second.failure_message));
  }
  while (auto batch = queue_.take_overdue_batch(now)) fail_queued_batch(*batch, create_error({}));
}

void Submitter::drop_late_batches(TimePoint now) {
  static const Error error(
      ErrorCode::overloaded,
      "the transfer was not sent, because the ledger is too busy to answer it within the timeout");
  const Duration margin = window_.get_drop_margin(options_.timeout, now);
  if (margin == Duration::zero()) return;
  while (auto batch = queue_.take_overdue_batch(now + margin)) {
    window_.record_drop(options_.timeout, now);
    fail_queued_batch(*batch, error);
  }
}

void Submitter::check_deadlines(TimePoint now) {
  fail_overdue_batches(now);
  for (auto position = batches_.begin(); position != batches_.end(); ++position) {
    const Batch& batch = position->second;
    if (!batch.builder) continue;
    if (batch.retry_time > now) next_check_time_ = std::min(next_check_time_, batch.retry_time);
    if (!order_.contains_batch(position->first)) try_start_attempt(position, now);
  }
}

TimePoint Submitter::get_next_partial_time() const {
  if (batches_.empty()) return {};
  return last_batch_time_ + pacer_.get_interval(options_);
}

bool Submitter::is_paused(TimePoint now) const {
  return is_signing_ ||
         (options_.uses_congestion_control && (now < window_.get_resume_time() || !resend_ids_.empty()));
}

void Submitter::send_batches(TimePoint now) {
  if (!stream_.accepts_batches()) return;
  if (now >= window_.get_resume_time()) resend_attempts(now);
  send_ordered_batches(now);
  drop_late_batches(now);
  if (!is_paused(now)) send_waiting_transfers(now);
}

// An attempt stays unchanged if it can, so that the origin and the leader recognise a copy.
void Submitter::resend_attempts(TimePoint now) {
  while (!resend_ids_.empty() && window_.has_capacity(0, now)) {
    const auto position = batches_.find(resend_ids_.extract(resend_ids_.begin()).value());
    const bool is_outdated = order_.follows_failed_attempt(position->first) ||
                             position->second.signed_batch->get_version() != stream_.find_format_version();
    is_outdated ? prepare_attempt(position, {}) : send_attempt(position);
  }
}

void Submitter::send_waiting_transfers(TimePoint now) {
  const TimePoint write_time =
      std::min(last_batch_time_ + pacer_.get_write_interval(), get_next_partial_time());
  if (now < write_time) {
    const size_t queued_bytes = queue_.get_queued_bytes();
    if (queued_bytes == 0) return;
    if (queued_bytes < min_unpaced_write_bytes) return schedule_wakeup(write_time);
  }
  for (int count = 0;
       order_.accepts_new_batch() && in_flight_bytes_ - postdated_bytes_ < options_.max_in_flight_bytes &&
       window_.has_capacity(batches_.size() - postdated_batch_count_, now);
       ++count) {
    if (count == max_iteration_batch_count) return schedule_wakeup(Clock::now());
    std::optional<TransferBatch> queued = queue_.take_batch(now >= get_next_partial_time());
    if (!queued) return;
    const auto position =
        batches_.emplace_hint(batches_.end(), ++last_request_id_,
                              Batch{.builder = std::move(queued->builder),
                                    .has_checked_transfer = queued->has_checked_transfer,
                                    .callbacks = std::move(queued->callbacks),
                                    .byte_count = queued->byte_count,
                                    .submission_time = queued->first_deadline - options_.timeout,
                                    .deadline = queued->deadline});
    in_flight_bytes_ += queued->byte_count;
    last_batch_time_ = now;
    // Any other batch creates no entry now, and its answer can wait for its created_at or for an archive.
    const Timestamp time = get_current_timestamp();
    if (queued->min_created_at <= time + min_postdating.count() &&
        queued->max_created_at + connections_.get_duplicate_window().count() + min_postdating.count() >= time)
      order_.add_waiting_batch(position->first);
    if (!try_start_attempt(position, now)) return;
  }
}

void Submitter::send_ordered_batches(TimePoint now) {
  while (const auto batch_id = order_.find_next_batch()) {
    if (!try_start_attempt(batches_.find(*batch_id), now)) return;
  }
}

bool Submitter::try_start_attempt(BatchMap::iterator position, TimePoint now) {
  auto& [batch_id, batch] = *position;
  if (!batch.builder || now < batch.retry_time || !stream_.accepts_batches() || is_paused(now) ||
      !window_.has_capacity(0, now))
    return false;
  const std::optional<FormatVersion> version = stream_.find_format_version();
  if (!version) {
    batch.failure_message = "no second replica has confirmed the format version";
    return false;
  }
  if (*version < format_version_4 && batch.has_checked_transfer) {
    batch.failure_message =
        "the ledger has not activated format version 4, which a transfer with a UUID, with an identity or "
        "without created_at requires; finish the upgrade of all replicas";
    return false;
  }
  std::optional<StreamPosition> stream_position;
  if (order_.contains_batch(batch_id)) stream_position = order_.assign_position(batch_id);
  const auto configuration = connections_.get_context().get_configuration();
  auto sign_attempt = [=, &key = connections_.get_key(), builder = std::move(*batch.builder)]() mutable {
    return std::move(builder).sign_batch(configuration->origin, key, *version, stream_position);
  };
  batch.builder.reset();
  if (SigningThread* thread = connections_.get_signing_thread()) {
    if (batch.send_time == TimePoint()) batch.failure_message = "the key has not returned a signature";
    sign_on_thread(*thread, batch_id, std::move(sign_attempt));
    return false;
  }
  set_attempt(batch, sign_attempt());
  send_attempt(position);
  return true;
}

void Submitter::sign_on_thread(SigningThread& thread, uint64_t batch_id,
                               std::function<SharedBatch()> sign_attempt) {
  is_signing_ = true;
  Executor& executor = connections_.get_executor();
  executor.add_work_count(1);
  thread.post_task([this, &executor, batch_id, sign_attempt = std::move(sign_attempt)] {
    executor.post_task(
        [this, batch_id, result = capture_error(sign_attempt)] { handle_signature(batch_id, result); });
    executor.add_work_count(-1);
  });
}

void Submitter::handle_signature(uint64_t batch_id, const Result<SharedBatch>& result) {
  is_signing_ = false;
  const auto position = batches_.find(batch_id);  // It is missing after a timeout.
  if (const auto* error = std::get_if<Error>(&result)) {
    if (position != batches_.end()) fail_batch(position, *error);
  } else if (position != batches_.end()) {
    set_attempt(position->second, std::get<SharedBatch>(result));
    if (stream_.accepts_batches() && resend_ids_.empty() && !is_paused(Clock::now()) &&
        !order_.follows_failed_attempt(batch_id)) {
      send_attempt(position);
    } else {
      resend_ids_.insert(batch_id);
    }
  }
  next_check_time_ = {};
  advance_state();
}

void Submitter::set_attempt(Batch& batch, SharedBatch signed_batch) {
  batch.signed_batch = std::move(signed_batch);
  batch.attempts->add_attempt(batch.signed_batch->signature_commitment);
  if (batch.send_time == TimePoint()) batch.failure_message.clear();
  set_postdated(batch, false);
}

void Submitter::send_attempt(BatchMap::iterator position) {
  auto& [batch_id, batch] = *position;
  batch.send_time = Clock::now();
  window_.record_request(batch_id, batch.send_time);
  stream_.send_batch({batch_id, batch.signed_batch, batch.submission_time, batch.deadline});
}

void Submitter::handle_stream_start() {
  window_.clear_requests();
  for (auto& [batch_id, batch] : batches_) {
    batch.retry_time = {};
    if (batch.signed_batch && !batch.is_confirming) resend_ids_.insert(resend_ids_.end(), batch_id);
  }
  next_check_time_ = {};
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
  if (position == batches_.end()) return;  // It has timed out.
  Batch& batch = position->second;
  if (!batch.signed_batch || batch.is_confirming || resend_ids_.contains(request_id))
    throw_error(ErrorCode::invalid_argument, "request {} already has a final response", request_id);
  if (options_.on_pending) report_pending_runs(batch, update.pending);
  if (!update.is_final) return;
  const size_t unanswered_count = count_unanswered_transfers(batch.callbacks);
  const Skips skips = deliver_update(position, stream_.get_replica(), update);
  if (count_unanswered_transfers(batch.callbacks) < unanswered_count) stream_.record_receipt();
  const auto latency = std::chrono::duration_cast<Duration>(Clock::now() - batch.send_time);
  if (needs_confirmation(position, skips))
    return start_confirmation(position, skips, min_confirmation_timeout + 2 * latency);
  deliver_skips(batch, skips);

  if (count_unanswered_transfers(batch.callbacks) == 0) {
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
  if (count_unanswered_transfers(batch.callbacks) < batch.callbacks.size()) {
    prepare_attempt(position, window_.get_resume_time());
  } else {
    resend_ids_.insert(batch_id);
  }
  schedule_wakeup(window_.get_resume_time());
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

Submitter::Skips Submitter::deliver_update(BatchMap::iterator position, ReplicaId replica,
                                           SubmitUpdate& update) {
  Skips skips{replica};
  for (const uint32_t offset : update.expired_offsets) skips.reasons[offset] = std::nullopt;
  for (const auto& [offset, reason] : update.skipped_transfers) {
    if (reason != SkipReason::out_of_order) skips.reasons[offset] = reason;
  }
  if (!skips.reasons.empty())
    check_offsets(skips.reasons.rbegin()->first, 1, position->second.callbacks.size());
  for (ReceiptRun& run : update.receipts) deliver_receipts(position, std::move(run), skips);
  return skips;
}

void Submitter::deliver_receipts(BatchMap::iterator position, ReceiptRun run, Skips& skips) {
  auto& [batch_id, batch] = *position;
  restore_leaves(*batch.signed_batch, run);
  const size_t count = run.receipts.leaves.size();
  check_offsets(run.first_offset, count, batch.callbacks.size());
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
    } else if (batch.callbacks[batch_offset]) {
      const bool is_replay = batch.attempts->resolve_replay(leaf);
      if (!is_replay) order_.remove_executed_batches(batch_id);
      TransferAnswer answer{TransferStatus::committed, leaf.id, std::move(receipt), is_replay};
      if (is_opening_event(leaf)) {
        deliver_opening_event(std::move(answer), batch.callbacks[batch_offset], batch.deadline);
      } else {
        run_callback(batch.callbacks[batch_offset], std::move(answer));
      }
    }
  }
}

// A retry gets the opening event even after the payment has ended.
void Submitter::deliver_opening_event(TransferAnswer answer, Callback<TransferAnswer>& callback,
                                      TimePoint deadline) {
  if (!answer.is_replay) {
    answer.status = TransferStatus::pending;
    answer.payment_state = PaymentState::queued;
    return run_callback(callback, std::move(answer));
  }
  const Receipt opening = answer.receipt.value();
  reader_.read_status(create_payment_query(opening), {.wait_while_pending = true, .deadline = deadline},
                      [opening, callback = std::exchange(callback, nullptr)](Result<TransferAnswer> status) {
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
    if (!batch.callbacks[offset]) continue;
    const BatchItem& item = batch.signed_batch->items[offset];
    if (reason) {
      run_callback(batch.callbacks[offset], create_skipped_answer(*reason, item, batch.attempts));
    } else {
      confirm_expiry(batch, offset, skips.replica);
    }
  }
}

void Submitter::confirm_expiry(Batch& batch, uint32_t offset, ReplicaId unconfirmed_replica) {
  const TransferFields& fields = batch.signed_batch->items[offset].fields;
  const ReferenceKey key{std::string(fields.member), std::string(fields.reference), fields.created_at};
  reader_.read_status(
      {.key = key, .include_receipt = true},
      {.unconfirmed_replica = unconfirmed_replica, .deadline = batch.deadline},
      [signed_batch = batch.signed_batch, offset, attempts = batch.attempts,
       callback = std::exchange(batch.callbacks[offset], nullptr)](Result<TransferAnswer> result) {
        const BatchItem& item = signed_batch->items[offset];
        const auto* answer = std::get_if<TransferAnswer>(&result);
        if (item.condition.is_checked && answer != nullptr && answer->receipt)
          return callback(create_skipped_answer(SkipReason::reference_used, item, attempts));
        callback(
            capture_error([&] { return check_expiry_answer(std::move(result), item.fields, *attempts); }));
      });
}

void Submitter::prepare_attempt(BatchMap::iterator position, TimePoint retry_time) {
  auto& [batch_id, batch] = *position;
  if (count_unanswered_transfers(batch.callbacks) == 0) return erase_batch(position);
  const SharedBatch attempt = std::exchange(batch.signed_batch, nullptr);
  BatchBuilder& builder = batch.builder.emplace(connections_.get_name(), batch.byte_count);
  size_t answered_bytes = 0;
  for (size_t offset = 0; offset < batch.callbacks.size(); ++offset) {
    const BatchItem& item = attempt->items[offset];
    if (batch.callbacks[offset]) {
      builder.add_transfer(to_transfer(item), item.condition);
    } else {
      answered_bytes += estimate_transfer_bytes(to_transfer(item));
    }
  }
  std::erase_if(batch.callbacks, std::logical_not{});
  batch.byte_count -= answered_bytes;
  in_flight_bytes_ -= answered_bytes;
  queue_.release_bytes(answered_bytes);
  if (order_.contains_batch(batch_id)) order_.add_waiting_batch(batch_id);
  batch.retry_time = retry_time;
  next_check_time_ = std::min(next_check_time_, retry_time);
  schedule_wakeup(next_check_time_);
}

void Submitter::prepare_retry(BatchMap::iterator position, const Error& error, Duration retry_delay) {
  auto& [batch_id, batch] = *position;
  if (count_unanswered_transfers(batch.callbacks) == 0) return erase_batch(position);
  const Timestamp max_current_time = get_current_timestamp() + min_postdating.count();
  bool is_postdated = error.get_code() == ErrorCode::unavailable;
  for (size_t offset = 0; offset < batch.callbacks.size(); ++offset)
    is_postdated &=
        !batch.callbacks[offset] || batch.signed_batch->items[offset].fields.created_at > max_current_time;
  if (is_postdated) order_.remove_batch(batch_id);
  const Duration delay = is_postdated ? postdated_retry_interval
                                      : std::min(retry_delay, max_retry_delay) + batch.backoff.take_delay();
  prepare_attempt(position, Clock::now() + delay);
  set_postdated(batch, is_postdated);
  batch.failure_message = error.what();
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
  order_.remove_batch(position->first);
  resend_ids_.erase(position->first);
  batches_.erase(position);
}

void Submitter::fail_queued_batch(TransferBatch& batch, const Error& error) {
  queue_.release_bytes(batch.byte_count);
  for (auto& callback : batch.callbacks) run_callback(callback, error);
}

}  // namespace lemark
