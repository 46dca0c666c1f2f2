#include "client/submitter.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

// A backlog is signed in parts of this many batches, so that the loop reads a refusal in between.
constexpr int max_iteration_batch_count = 128;
constexpr size_t min_unpaced_write_bytes = size_t{16} << 10;
// While another client has the next transfer in flight.
constexpr Duration copy_check_interval = 10ms;
// Like a replica, the client does not start a batch within this time, or a quarter of the timeout, before its
// deadline.
constexpr Duration max_late_margin = 250ms;
// Most old batches have their answers by then, and cost no probe.
constexpr Duration expiry_probe_delay = 250ms;

// If repeated calls outlast `time`, fails the other calls with `error`, and returns the earliest deadline of
// the requests that continue. Otherwise the caller must fail all.
std::optional<TimePoint> extend_requests(std::vector<TransferCall>& calls, const Error& error,
                                         TimePoint time) {
  std::optional<TimePoint> next_deadline;
  std::vector<TransferCall*> overdue_calls;
  for (TransferCall& call : calls) {
    const auto& extend_request = call.relations.extend_request;
    if (const auto deadline =
            extend_request && !call.is_answered() ? extend_request(error, time) : std::nullopt) {
      next_deadline = std::min(*deadline, next_deadline.value_or(*deadline));
    } else {
      overdue_calls.push_back(&call);
    }
  }
  if (!next_deadline) return std::nullopt;
  for (TransferCall* call : overdue_calls) call->fail_call(error);
  return next_deadline;
}

// The sender of a payment with an identity makes its own lookups.
bool needs_denial_lookup(const Error& stop_error, const TransferCondition& condition) {
  return stop_error.get_code() == ErrorCode::permission_denied && !condition.identity;
}

uint64_t generate_stream_id() {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  fill_random_bytes(bytes);
  return std::bit_cast<uint64_t>(bytes);
}

}  // namespace

Submitter::Submitter(Connections& connections, Reader& reader)
    : connections_(connections),
      options_(connections.get_options()),
      reader_(reader),
      queue_(connections.get_name(), options_, connections.get_key().is_external()),
      order_(generate_stream_id()),
      expiry_probe_(connections, std::bind_front(&Submitter::release_expired_batches, this)),
      stream_(connections, {.on_ready = [this] { handle_stream_start(); },
                            .on_update = std::bind_front(&Submitter::handle_update, this),
                            .on_failure = [this](const Error& error) { handle_stream_failure(error); }}) {}

void Submitter::submit_transfer(const Transfer& transfer, const TransferCondition& condition,
                                Callback<TransferAnswer> callback, TimePoint deadline,
                                CallRelations relations) {
  try {
    validate_transfer(transfer, condition);
  } catch (const Error& error) {
    return callback(error);
  }
  if (relations.link.is_stopped()) {
    const Error error = relations.link.create_stop_error();
    if (!needs_denial_lookup(error, condition)) return callback(error);
    return look_up_denied_transfer(transfer, condition, error, std::make_shared<BatchAttempts>(), deadline,
                                   std::move(callback));
  }
  TransferCall call{std::move(callback), std::move(relations)};
  OpenTransfers& transfers = connections_.get_context().get_open_transfers();
  if (options_.shares_requests && transfers.is_enabled()) {
    call.transfer = transfers.add_transfer(
        OpenTransfers::compute_key(connections_.get_name(), connections_.get_key().get_public_key(),
                                   transfer.reference, transfer.created_at));
  }
  const Result<bool> needs_wakeup = queue_.push_transfer(transfer, condition, call, deadline);
  if (const auto* error = std::get_if<Error>(&needs_wakeup)) {
    call.relations.link.record_failure(*error);
    return call.take_callback()(*error);
  }
  if (std::get<bool>(needs_wakeup)) connections_.get_executor().post_task([this] { advance_state(); });
}

void Submitter::fail_transfers(const Error& error) {
  while (!batches_.empty()) fail_batch(batches_.begin(), error);
  while (auto batch = queue_.take_batch(true)) fail_batch(add_batch(std::move(*batch)), error);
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

Error Submitter::create_batch_timeout_error(const std::string& cause) const {
  return create_timeout_error(options_.timeout, cause.empty() ? stream_.describe_failure() : cause);
}

// A batch without a failure of its own has waited for the oldest one, or for the origin.
void Submitter::fail_overdue_batches(TimePoint now) {
  const std::string oldest_message = batches_.empty() ? "" : batches_.begin()->second.failure_message;
  const auto create_error = [&](const std::string& message) {
    return create_batch_timeout_error(message.empty() ? oldest_message : message);
  };
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto position = next++;
    if (now >= position->second.deadline)
      abandon_batch(position, create_error(position->second.failure_message), now);
  }
  abandoned_requests_.remove_expired_requests(now);
  while (auto batch = queue_.take_overdue_batch(now)) {
    deliver_shared_receipts(*batch);
    if (!batch->calls.empty()) abandon_queued_batch(std::move(*batch), create_error({}), now);
  }
}

void Submitter::drop_late_batches(TimePoint now) {
  static const Error error(
      ErrorCode::overloaded,
      "the transfer was not sent, because the ledger is too busy to answer it within the timeout");
  // The origin would cancel such a batch, and all of its signed successors would be out of order.
  const Duration answer_margin = std::min(options_.timeout / 4, max_late_margin);
  Duration margin = window_.get_drop_margin(options_.timeout, now);
  if (options_.uses_congestion_control && now >= window_.get_resume_time() && window_.has_capacity(0, now) &&
      order_.accepts_new_batch() && batches_.size() + queue_.get_batch_count() > 1)
    margin = std::max(margin, answer_margin);
  if (margin == Duration::zero()) return;
  const TimePoint max_deadline = now + std::min(margin, answer_margin);
  for (auto next = batches_.begin(); next != batches_.end() && next->second.deadline <= max_deadline;) {
    const auto position = next++;
    if (!is_in_flight(position) && !position->second.is_postdated && next != batches_.end())
      abandon_batch(position, create_batch_timeout_error(position->second.failure_message), max_deadline);
  }
  while (auto batch = queue_.take_overdue_batch(now + margin)) {
    deliver_shared_receipts(*batch);
    if (batch->calls.empty()) continue;
    window_.record_drop(options_.timeout, now);
    abandon_queued_batch(std::move(*batch), error, now + margin);
  }
}

bool Submitter::is_in_flight(BatchMap::const_iterator position) const {
  return position->second.signed_batch && !resend_ids_.contains(position->first);
}

void Submitter::abandon_batch(BatchMap::iterator position, const Error& error, TimePoint time) {
  auto& [batch_id, batch] = *position;
  if (const auto deadline = extend_requests(batch.calls, error, time)) {
    batch.deadline = *deadline;
    return;
  }
  if (is_in_flight(position) && !batch.is_confirming && stream_.is_ready() && options_.shares_requests)
    abandoned_requests_.add_request(batch_id, batch.signed_batch, batch.calls, time + options_.timeout);
  if (resend_ids_.contains(batch_id) && options_.uses_congestion_control) order_.record_lost_batch(batch_id);
  fail_batch(position, error);
}

// It is the first of the queue, so it follows all of batches_.
void Submitter::abandon_queued_batch(TransferBatch batch, const Error& error, TimePoint time) {
  const std::optional<TimePoint> deadline = extend_requests(batch.calls, error, time);
  if (!deadline) return fail_queued_batch(batch, error);
  batch.deadline = *deadline;
  const auto position = add_batch(std::move(batch));
  order_.add_waiting_batch(position->first);
  remove_failed_transfers(position);
}

void Submitter::check_deadlines(TimePoint now) {
  fail_overdue_batches(now);
  probe_old_batches(now);
  for (auto next = batches_.begin(); next != batches_.end();) {
    const auto position = next++;
    const auto& [batch_id, batch] = *position;
    if (!batch.builder) continue;
    if (batch.retry_time > now) next_check_time_ = std::min(next_check_time_, batch.retry_time);
    if (!order_.contains_batch(batch_id)) try_start_attempt(position, now);
  }
}

bool Submitter::has_expired(const Batch& batch) const {
  return expiry_horizon_.has_expired(batch.max_created_at, *connections_.get_context().get_configuration());
}

void Submitter::probe_old_batches(TimePoint now) {
  for (const auto& [batch_id, batch] : batches_) {
    if (now < batch.submission_time + expiry_probe_delay || !order_.contains_batch(batch_id)) continue;
    if (expiry_probe_.is_candidate(batch.max_created_at))
      return expiry_probe_.start_probe(batch.max_created_at, now);
  }
}

void Submitter::release_expired_batches(Timestamp expired_time) {
  for (const auto& [batch_id, batch] : batches_) {
    if (batch.max_created_at <= expired_time) order_.remove_batch(batch_id);
  }
  next_check_time_ = {};
  schedule_wakeup({});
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
  drop_late_batches(now);
  if (now >= window_.get_resume_time()) resend_attempts(now);
  send_ordered_batches(now);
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
    std::optional<TransferBatch> queued = take_queued_batch(now);
    if (!queued) return;
    const auto position = add_batch(std::move(*queued));
    pacer_.record_batch(position->second.calls.size(),
                        std::chrono::ceil<Duration>(now - std::exchange(last_batch_time_, now)));
    if (!has_expired(position->second)) order_.add_waiting_batch(position->first);
    if (!try_start_attempt(position, now)) return;
  }
}

Submitter::BatchMap::iterator Submitter::add_batch(TransferBatch queued) {
  for (TransferCall& call : queued.calls) call.transfer.record_request();
  in_flight_bytes_ += queued.byte_count;
  return batches_.emplace_hint(batches_.end(), ++last_request_id_,
                               Batch{.builder = std::move(queued.builder),
                                     .has_checked_transfer = queued.has_checked_transfer,
                                     .calls = std::move(queued.calls),
                                     .byte_count = queued.byte_count,
                                     .max_created_at = queued.max_created_at,
                                     .submission_time = queued.first_deadline - options_.timeout,
                                     .deadline = queued.deadline});
}

std::optional<TransferBatch> Submitter::take_queued_batch(TimePoint now) {
  const auto should_wait = [&](const TransferBatch& batch) {
    return std::ranges::any_of(batch.calls, &OpenTransfers::Handle::is_in_flight, &TransferCall::transfer) &&
           copy_delay_.should_wait(batch.first_deadline - options_.timeout,
                                   window_.is_silent(CopyDelay::max_delay, now), now);
  };
  while (auto batch = queue_.take_batch(now >= get_next_partial_time(), std::ref(should_wait))) {
    copy_delay_.finish_wait(now);
    deliver_shared_receipts(*batch);
    if (!batch->calls.empty()) return batch;
  }
  if (copy_delay_.is_waiting()) schedule_wakeup(now + copy_check_interval);
  return std::nullopt;
}

void Submitter::send_ordered_batches(TimePoint now) {
  while (const auto batch_id = order_.find_next_batch()) {
    if (!try_start_attempt(batches_.find(*batch_id), now)) return;
  }
}

bool Submitter::remove_failed_transfers(BatchMap::iterator position) {
  Batch& batch = position->second;
  const auto has_failed = [](const TransferCall& call) {
    return call.is_answered() || call.relations.link.is_stopped();
  };
  if (std::ranges::none_of(batch.calls, has_failed)) return true;
  set_postdated(batch, false);
  auto next_call = batch.calls.begin();
  batch.builder.value().remove_transfers([&](const Transfer& transfer, const TransferCondition& condition) {
    TransferCall& call = *next_call++;
    if (!has_failed(call)) return false;
    const size_t byte_count = estimate_transfer_bytes(transfer);
    batch.byte_count -= byte_count;
    in_flight_bytes_ -= byte_count;
    queue_.release_bytes(byte_count);
    if (call.is_answered()) return true;
    const Error error = call.relations.link.create_stop_error();
    if (needs_denial_lookup(error, condition)) {
      look_up_denied_transfer(transfer, condition, error, batch.attempts, batch.deadline,
                              call.take_callback());
    } else {
      call.deliver_result(batch.send_time == TimePoint() ? error : mark_outcome_unknown(error));
    }
    return true;
  });
  std::erase_if(batch.calls, std::mem_fn(&TransferCall::is_answered));
  if (!batch.calls.empty()) return true;
  erase_batch(position);
  return false;
}

bool Submitter::try_start_attempt(BatchMap::iterator position, TimePoint now) {
  auto& [batch_id, batch] = *position;
  if (!batch.builder || now < batch.retry_time || !stream_.accepts_batches() || is_paused(now) ||
      !window_.has_capacity(0, now))
    return false;
  if (!remove_failed_transfers(position)) return true;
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
  abandoned_requests_.clear_requests();
  for (auto& [batch_id, batch] : batches_) {
    batch.retry_time = {};
    if (batch.signed_batch && !batch.is_confirming) resend_ids_.insert(resend_ids_.end(), batch_id);
  }
  next_check_time_ = {};
  schedule_wakeup({});
}

void Submitter::handle_stream_failure(const Error& error) {
  abandoned_requests_.clear_requests();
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

void Submitter::set_postdated(Batch& batch, bool is_postdated) {
  if (std::exchange(batch.is_postdated, is_postdated) == is_postdated) return;
  postdated_batch_count_ = is_postdated ? postdated_batch_count_ + 1 : postdated_batch_count_ - 1;
  postdated_bytes_ = is_postdated ? postdated_bytes_ + batch.byte_count : postdated_bytes_ - batch.byte_count;
}

void Submitter::fail_batch(BatchMap::iterator position, const Error& error) {
  if (error.get_code() == ErrorCode::permission_denied) look_up_denied_transfers(position->second, error);
  std::vector<TransferCall> calls = std::move(position->second.calls);
  erase_batch(position);
  for (TransferCall& call : calls) call.fail_call(error);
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
  for (TransferCall& call : batch.calls) call.fail_call(error);
}

}  // namespace lemark
