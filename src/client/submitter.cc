#include "client/submitter.h"

#include "client/send_scheduler.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr size_t min_unpaced_write_bytes = size_t{16} << 10;
// While a batch cannot be signed in the ledger's format version.
constexpr Duration format_retry_interval = 20ms;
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
  if (options_.shares_requests && transfers.is_enabled())
    call.transfer =
        transfers.add_transfer(compute_transfer_key(transfer.reference), transfer.created_at, this);
  const Result<bool> needs_wakeup = queue_.push_transfer(transfer, condition, call, deadline);
  if (const auto* error = std::get_if<Error>(&needs_wakeup)) {
    call.relations.link.record_failure(*error);
    return call.take_callback()(*error);
  }
  if (std::get<bool>(needs_wakeup)) connections_.get_executor().post_task([this] { advance_state(); });
}

void Submitter::fail_transfers(const Error& error) {
  while (!batches_.empty()) fail_batch(batches_.begin(), error);
  while (!queue_.is_empty()) {
    if (error.get_code() == ErrorCode::permission_denied) {  // Each transfer then needs a lookup.
      encode_copies(queue_.take_copies([](const TransferCopy&) { return true; }));
    } else {
      abandon_copies(TimePoint::max(), [&] { return error; });
    }
    if (auto batch = queue_.take_batch(true)) fail_batch(add_batch(std::move(*batch)), error);
  }
}

void Submitter::advance_state() {
  if (connections_.is_closed()) return fail_transfers(Connections::create_closed_error());
  if (batches_.empty() && queue_.is_empty()) return;
  const TimePoint now = Clock::now();
  connections_.get_context().reload_configurations();
  stream_.maintain_stream(now);
  if (now >= next_check_time_) {
    next_check_time_ = stream_.get_next_check_time(now);
    fail_overdue_batches(now);
    probe_old_batches(now);
  }
  schedule_wakeup(next_check_time_);
  request_time_slice();
}

void Submitter::request_time_slice() {
  if (std::exchange(has_requested_slice_, true)) return;
  SendScheduler::add_task(connections_.get_executor(),
                          [this](TimePoint end_time) { run_time_slice(end_time); });
}

void Submitter::run_time_slice(TimePoint end_time) {
  has_requested_slice_ = is_slice_over_ = false;
  if (connections_.is_closed()) return fail_transfers(Connections::create_closed_error());
  slice_end_time_ = end_time;
  const TimePoint now = Clock::now();
  if (stream_.accepts_batches()) {
    drop_late_batches(now);
    if (now >= window_.get_resume_time()) resend_attempts(now);
    send_ordered_batches(now);
    send_unordered_batches(now);
    if (!is_paused(now)) send_waiting_transfers(now);
  }
  deliver_answered_copies();
  if (is_slice_over_) return request_time_slice();
  if (window_.get_resume_time() > now) schedule_wakeup(window_.get_resume_time());
  const TimePoint partial_time = get_next_partial_time();
  if (partial_time > now && !queue_.is_empty()) schedule_wakeup(partial_time);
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
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const auto position = batches_.find(deadlines_.begin()->second);
    abandon_batch(position, create_error(position->second.failure_message), now);
  }
  abandoned_requests_.remove_expired_requests(now);
  abandon_queued_calls(now, [&] { return create_error({}); });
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
  if (abandon_queued_calls(now + margin, [] { return error; })) window_.record_drop(options_.timeout, now);
}

bool Submitter::abandon_queued_calls(TimePoint time, const std::function<Error()>& create_error) {
  for (bool has_abandoned_call = false;;) {
    has_abandoned_call |= abandon_copies(time, create_error);
    auto batch = queue_.take_overdue_batch(time);
    if (!batch) return has_abandoned_call;
    deliver_shared_receipts(*batch);
    if (batch->calls.empty()) continue;
    has_abandoned_call = true;
    abandon_queued_batch(std::move(*batch), create_error(), time);
  }
}

bool Submitter::is_in_flight(BatchMap::const_iterator position) const {
  return position->second.signed_batch && !resend_ids_.contains(position->first);
}

void Submitter::abandon_batch(BatchMap::iterator position, const Error& error, TimePoint time) {
  auto& [batch_id, batch] = *position;
  if (const auto deadline = extend_requests(batch.calls, error, time))
    return set_deadline(position, *deadline);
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

void Submitter::set_deadline(BatchMap::iterator position, TimePoint deadline) {
  deadlines_.erase({std::exchange(position->second.deadline, deadline), position->first});
  deadlines_.emplace(deadline, position->first);
}

void Submitter::set_retry_time(BatchMap::iterator position, TimePoint retry_time) {
  unordered_retry_times_.erase({std::exchange(position->second.retry_time, retry_time), position->first});
  index_unordered_batch(position);
}

void Submitter::index_unordered_batch(BatchMap::iterator position) {
  auto& [batch_id, batch] = *position;
  if (order_.contains_batch(batch_id)) return;
  for (TransferCall& call : batch.calls) call.transfer.record_unordered_request();
  if (batch.builder) unordered_retry_times_.emplace(batch.retry_time, batch_id);
}

bool Submitter::has_expired(const Batch& batch) const {
  return expiry_horizon_.has_expired(batch.max_created_at, *connections_.get_context().get_configuration());
}

void Submitter::probe_old_batches(TimePoint now) {
  if (!expiry_probe_.is_candidate(min_created_at_)) return;
  Timestamp min_created_at = std::numeric_limits<Timestamp>::max();
  for (const auto& [batch_id, batch] : batches_) {
    if (!order_.contains_batch(batch_id)) continue;
    min_created_at = std::min(min_created_at, batch.max_created_at);
    if (now >= batch.submission_time + expiry_probe_delay && expiry_probe_.is_candidate(batch.max_created_at))
      return expiry_probe_.start_probe(batch.max_created_at, now);
  }
  min_created_at_ = min_created_at;
}

void Submitter::release_expired_batches(Timestamp expired_time) {
  for (auto position = batches_.begin(); position != batches_.end(); ++position) {
    if (position->second.max_created_at > expired_time) continue;
    order_.remove_batch(position->first);
    index_unordered_batch(position);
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

// An attempt stays unchanged if it can, so that the origin and the leader recognise a copy.
void Submitter::resend_attempts(TimePoint now) {
  for (; !is_slice_over_ && !resend_ids_.empty() && window_.has_capacity(0, now); check_time_slice()) {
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
  for (; !is_slice_over_ && order_.accepts_new_batch() &&
         in_flight_bytes_ - postdated_bytes_ < options_.max_in_flight_bytes &&
         window_.has_capacity(batches_.size() - postdated_batch_count_, now);
       check_time_slice()) {
    std::optional<TransferBatch> queued = take_queued_batch(now);
    if (!queued) return;
    const auto position = add_batch(std::move(*queued));
    pacer_.record_batch(position->second.calls.size(),
                        std::chrono::ceil<Duration>(now - std::exchange(last_batch_time_, now)));
    has_expired(position->second) ? index_unordered_batch(position)
                                  : order_.add_waiting_batch(position->first);
    if (!try_start_attempt(position, now)) return;
  }
}

Submitter::BatchMap::iterator Submitter::add_batch(TransferBatch queued) {
  const TimePoint submission_time = queued.first_deadline - options_.timeout;
  const TimePoint now = Clock::now();
  for (TransferCall& call : queued.calls) call.transfer.record_request(submission_time, now);
  in_flight_bytes_ += queued.byte_count;
  min_created_at_ = std::min(min_created_at_, queued.max_created_at);
  deadlines_.emplace(queued.deadline, ++last_request_id_);
  return batches_.emplace_hint(batches_.end(), last_request_id_,
                               Batch{.builder = std::move(queued.builder),
                                     .has_checked_transfer = queued.has_checked_transfer,
                                     .calls = std::move(queued.calls),
                                     .byte_count = queued.byte_count,
                                     .max_created_at = queued.max_created_at,
                                     .submission_time = submission_time,
                                     .deadline = queued.deadline});
}

void Submitter::send_ordered_batches(TimePoint now) {
  for (; !is_slice_over_ && order_.find_next_batch(); check_time_slice()) {
    const auto position = batches_.find(order_.find_next_batch().value());
    if (position->second.retry_time > now) return schedule_wakeup(position->second.retry_time);
    if (!try_start_attempt(position, now)) return;
  }
}

void Submitter::send_unordered_batches(TimePoint now) {
  for (; !is_slice_over_ && !unordered_retry_times_.empty() && can_start_attempt(now); check_time_slice()) {
    const auto [retry_time, batch_id] = *unordered_retry_times_.begin();
    if (retry_time > now) return schedule_wakeup(retry_time);
    const auto position = batches_.find(batch_id);
    if (!try_start_attempt(position, now) && position->second.builder)
      set_retry_time(position, now + format_retry_interval);
  }
}

bool Submitter::can_start_attempt(TimePoint now) const {
  return stream_.accepts_batches() && !is_paused(now) && window_.has_capacity(0, now);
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
  if (!batch.builder || now < batch.retry_time || !can_start_attempt(now)) return false;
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
  unordered_retry_times_.erase({batch.retry_time, batch_id});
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
  for (TransferCall& call : batch.calls) call.transfer.record_request(batch.submission_time, batch.send_time);
  window_.record_request(batch_id, batch.send_time);
  stream_.send_batch({batch_id, batch.signed_batch, batch.submission_time, batch.deadline});
}

void Submitter::handle_stream_start() {
  window_.start_stream(stream_.get_wait_duration(), Clock::now());
  abandoned_requests_.clear_requests();
  for (auto position = batches_.begin(); position != batches_.end(); ++position) {
    const auto& [batch_id, batch] = *position;
    set_retry_time(position, {});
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
  deadlines_.erase({position->second.deadline, position->first});
  unordered_retry_times_.erase({position->second.retry_time, position->first});
  batches_.erase(position);
}

void Submitter::fail_queued_batch(TransferBatch& batch, const Error& error) {
  queue_.release_bytes(batch.byte_count);
  for (TransferCall& call : batch.calls) call.fail_call(error);
}

}  // namespace lemark
