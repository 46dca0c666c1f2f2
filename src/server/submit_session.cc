#include "server/submit_session.h"

#include "common/clock.h"
#include "rpc/compact_receipts.h"
#include "rpc/conversions.h"
#include "server/response_check.h"

namespace lemark {
namespace {

// Beyond either, the stream stops reading.
constexpr size_t max_stream_waiting_bytes = size_t{1} << 20;
constexpr size_t max_unsent_bytes = size_t{256} << 10;

// The size of a receipt in a response if it shares its proof and certificate with no other.
constexpr size_t receipt_response_bytes = 2048;
// A replay does not wait for a commit, so only this charge to the member's work rate keeps large ones from
// occupying the replica thread. It permits about 100,000 replayed transfers per second.
constexpr size_t replayed_transfer_work_bytes = 8192;
// For a refusal that the AdmissionController has not decided.
constexpr Duration default_retry_delay = std::chrono::milliseconds(100);
// A refusal wastes the upload, so a larger batch only waits.
constexpr size_t max_refusable_bytes = size_t{20} << 10;
// Release 1.2.0 promised a member with so few streams that no batch is refused, and so overtaken, under
// overload.
constexpr size_t max_ordered_stream_count = 8;
constexpr auto min_expiry_interval = std::chrono::milliseconds(10);
// A batch that leaves a backlog just before its timeout would be executed, but answered too late.
constexpr Duration max_answer_margin = std::chrono::milliseconds(250);
constexpr uint32_t updates_per_stage_sample = 61;

uint32_t to_saturated_microseconds(Duration duration) {
  return static_cast<uint32_t>(std::min<int64_t>(duration.count(), UINT32_MAX));
}

size_t count_receipts(const SubmitUpdate& update) {
  size_t receipt_count = 0;
  for (const ReceiptRun& run : update.receipts) receipt_count += run.get_count();
  return receipt_count;
}

BatchResult classify_result(const SubmitUpdate& update) {
  if (!update.error && leaves_stream_gap(update)) return BatchResult::refused;
  if (!update.error) return update.expired_offsets.empty() ? BatchResult::receipted : BatchResult::expired;
  const ErrorCode code = update.error->get_code();
  const bool is_invalid = code == ErrorCode::invalid_argument || code == ErrorCode::bad_signature ||
                          code == ErrorCode::permission_denied;
  return is_invalid ? BatchResult::invalid : BatchResult::refused;
}

// An unknown value gets the strictest check.
std::vector<ReferenceCheck> parse_reference_checks(const v1::SubmitRequest& request) {
  std::vector<ReferenceCheck> checks(request.reference_checks_size());
  std::ranges::transform(request.reference_checks(), checks.begin(), [](int value) {
    return v1::SubmitRequest::ReferenceCheck_IsValid(value) ? static_cast<ReferenceCheck>(value)
                                                            : ReferenceCheck::any_age;
  });
  return checks;
}

// Consecutive responses mostly have the same certificate.
const std::string& encode_certificate(const std::shared_ptr<const CommitCertificate>& certificate) {
  thread_local std::shared_ptr<const CommitCertificate> cached_certificate;
  thread_local std::string encoded;
  if (cached_certificate != certificate) {
    cached_certificate = certificate;
    encoded = to_proto(*certificate).SerializeAsString();
  }
  return encoded;
}

v1::SubmitResponse encode_response(const SubmitJob& job, SubmitUpdate& update) {
  std::vector<std::shared_ptr<const CommitCertificate>> certificates;
  for (ReceiptRun& run : update.receipts) {
    if (job.request.compact_receipts()) compact_leaves(*job.batch, run);
    certificates.push_back(std::exchange(run.receipts.certificate, nullptr));
  }
  v1::SubmitResponse response = to_proto(update);
  // Protobuf copies an unknown field to the output as it is.
  for (int index = 0; index < response.receipts_size(); ++index) {
    v1::ReceiptRange::GetReflection()
        ->MutableUnknownFields(response.mutable_receipts(index)->mutable_receipts())
        ->AddLengthDelimited(v1::ReceiptRange::kCertificateFieldNumber,
                             encode_certificate(certificates[index]));
  }
  response.set_request_id(job.request.request_id());
  if (response.error().code() == v1::SubmitError::OVERLOADED) {
    response.mutable_error()->set_retry_delay_ms(
        std::chrono::ceil<std::chrono::milliseconds>(job.retry_delay.value_or(default_retry_delay)).count());
  }
  if (update.is_final && job.ticket)
    response.set_queue_delay_us(to_saturated_microseconds(job.ticket->get_queue_delay()));
  return response;
}

// Omits the batch, which a request that only awaits its refusal need not keep.
v1::SubmitRequest create_answer_settings(const v1::SubmitRequest& request) {
  v1::SubmitRequest settings;
  settings.set_request_id(request.request_id());
  return settings;
}

}  // namespace

SubmitSession::SubmitSession(ServiceLoop& loop, SubmitQueue& queue, DenialCheck& denial_check,
                             SharedCaller caller)
    : ServerCall(loop, std::move(caller), http2::default_max_message_bytes),
      queue_(queue),
      denial_check_(denial_check) {
  ++usage_.stream_count;
}

void SubmitSession::handle_start() {
  caller_->require_role(CallerRole::member);
  const size_t max_stream_count = context_.config.limits.max_stream_count;
  if (usage_.stream_count > max_stream_count) {
    throw_error(ErrorCode::overloaded, "{} has {} Submit streams, its limit", caller_->name,
                max_stream_count);
  }
  // A new stream counts as a call, or reopening the stream would avoid the delay after a refusal.
  charge_calls(1);
}

void SubmitSession::handle_message(ByteView message) {
  auto requests = capture_error([&] { return parse_submit_message(message); });
  if (const auto* error = std::get_if<Error>(&requests)) {
    end_status_ = http2::to_status(*error);
    return advance_stream();
  }
  const Result<SharedCaller> caller = capture_error([this] {
    SharedCaller current_caller = get_current_caller();
    current_caller->require_active_member();
    return current_caller;
  });
  const http2::TimePoint now = http2::Clock::now();
  for (ParsedSubmitRequest& request : std::get<0>(requests)) accept_request(request, caller, now);
  advance_stream();
}

void SubmitSession::handle_input_end() {
  end_status_ = http2::Status();
  advance_stream();
}

void SubmitSession::handle_close(const http2::Status& /*status*/) {
  --usage_.stream_count;
  for (const SharedSubmitJob& job : open_jobs_) job->is_cancelled = true;
  for (const auto& timer : {throttle_timer_, expiry_timer_}) {
    if (timer) get_loop().cancel_task(*timer);
  }
}

void SubmitSession::accept_request(ParsedSubmitRequest& parsed, const Result<SharedCaller>& caller,
                                   http2::TimePoint now) {
  const auto job = std::make_shared<SubmitJob>();
  job->owner = share_as<SubmitSession>();
  job->position = open_jobs_.insert(open_jobs_.end(), job);
  job->request = std::move(parsed.request);
  job->is_probe = job->request.batch().empty();
  job->arrival_time = get_arrival_time(get_loop().get_input_time());
  groups_responses_ = groups_responses_ || job->request.group_responses();
  ++context_.active_request_count;
  if (!job->is_probe) context_.metrics.count_submitted_batch();
  if (!parsed.is_well_formed) {
    return refuse_job(
        *job, {ErrorCode::invalid_argument,
               fmt::format("further_requests is nested or has more than {} requests; none was executed",
                           max_submit_group_count - 1)});
  }
  if (const auto* error = std::get_if<Error>(&caller)) {
    charge_calls(1);
    job->request = create_answer_settings(job->request);
    return confirm_denial(job, {.error = *error, .is_final = true});
  }
  job->caller = std::get<SharedCaller>(caller);
  if (const bool is_draining = context_.is_draining; is_draining || job->is_probe)
    return answer_probe(job, is_draining);
  const Duration timeout = std::chrono::milliseconds(job->request.timeout_ms());
  const bool has_timeout = timeout > Duration::zero();
  if (has_timeout) job->deadline = get_arrival_time(now) + timeout - std::min(timeout / 4, max_answer_margin);
  if (auto refusal = admission_.find_order_refusal(job->request, to_monotonic_time(now))) {
    context_.metrics.count_event("request_refused_out_of_order");
    throttle_input(usage_.refusal_limiter, 1);
    if (!has_timeout) charge_calls(1);
    return add_response(*job, std::move(*refusal));
  }
  if (!try_admit_job(*job, now) || !queue_.try_add_job(job)) {
    admission_.record_refusal(job->request);
    static const Error overload_error(ErrorCode::overloaded, "too many of the member's batches are waiting");
    // In a throttled stream, every later request would age until just before its timeout.
    if (has_timeout) return add_response(*job, {.error = overload_error, .is_final = true});
    return refuse_job(*job, overload_error);
  }
  admission_.record_admission(job->request);
  waiting_bytes_ += job->waiting_bytes;
  if (has_timeout) schedule_expiry(job->deadline);
}

bool SubmitSession::try_admit_job(SubmitJob& job, http2::TimePoint now) {
  const v1::SubmitRequest& request = job.request;
  const bool is_refusable = (request.has_age_ms() || usage_.stream_count > max_ordered_stream_count) &&
                            request.batch().size() + request.uncompressed_size() <= max_refusable_bytes;
  job.retry_delay = admission_.find_retry_delay(request, is_refusable, to_monotonic_time(now));
  if (job.retry_delay) return false;
  job.ticket.emplace(context_.admission_controller, is_refusable ? &usage_.admission_account : nullptr,
                     to_monotonic_time(job.arrival_time));
  return true;
}

// A draining replica redirects a batch in the same way.
void SubmitSession::answer_probe(const SharedSubmitJob& job, bool is_draining) {
  charge_calls(get_call_weight(job->request.batch().size()));
  post_request([this, job, is_draining](Replica& replica) {
    const ReplicaStatus status = replica.get_status();
    SubmitUpdate update{.leader_hint = is_draining && status.leader == status.id ? no_replica : status.leader,
                        .is_final = true};
    if (is_draining || !replica.accepts_batches(job->request.forward())) {
      update.error = Error(ErrorCode::not_leader,
                           fmt::format("r{} is {}", status.id, is_draining ? "draining" : "not the leader"));
    }
    post_update(job, std::move(update));
  });
}

void SubmitSession::handle_dequeued_job(const SharedSubmitJob& job) {
  dequeued_jobs_.push_back(job);
  waiting_bytes_ -= job->waiting_bytes;
  advance_stream();
}

void SubmitSession::handle_checked_job(SubmitJob& job, const std::optional<Error>& error) {
  job.is_checked = true;
  if (error) {
    job.batch = nullptr;
    refuse_job(job, *error);
  }
  for (; !dequeued_jobs_.empty() && dequeued_jobs_.front()->is_checked; dequeued_jobs_.pop_front()) {
    const SharedSubmitJob& next = dequeued_jobs_.front();
    if (!next->batch) continue;
    const v1::SubmitRequest& request = next->request;
    SubmitCallback callback = [this, next](SubmitUpdate update) {
      if (update.is_final || !next->request.omit_pending()) post_update(next, std::move(update));
    };
    loop_.post_submission(
        {.batch = next->batch,
         .callback = std::move(callback),
         .may_forward = request.forward(),
         .lookup_index = request.has_lookup_index() ? std::optional(request.lookup_index()) : std::nullopt,
         .omits_pending = request.omit_pending(),
         .is_cancelled = {next, &next->is_cancelled},
         .reference_checks = parse_reference_checks(request),
         .stream_number = stream_number_,
         .ticket = {next, &next->ticket.value()},
         .checks_predecessor = admission_.checks_predecessors(to_monotonic_time(next->arrival_time))},
        next->arrival_time);
  }
}

void SubmitSession::throttle_input(http2::RateLimiter& limiter, size_t event_count) {
  if (!is_open()) return;
  const http2::TimePoint now = http2::Clock::now();
  const Duration delay = limiter.reserve_events(event_count, now);
  if (delay == Duration::zero() || (throttle_timer_ && throttle_timer_->first >= now + delay)) return;
  pause_input();
  if (throttle_timer_) get_loop().cancel_task(*throttle_timer_);
  throttle_timer_ = get_loop().schedule_task(now + delay, [this] {
    throttle_timer_.reset();
    advance_stream();
  });
}

void SubmitSession::schedule_expiry(http2::TimePoint time) {
  if (expiry_timer_ && expiry_timer_->first <= time + min_expiry_interval) return;
  if (expiry_timer_) get_loop().cancel_task(*expiry_timer_);
  expiry_timer_ = get_loop().schedule_task(time + min_expiry_interval, [this] { cancel_expired_jobs(); });
}

void SubmitSession::cancel_expired_jobs() {
  expiry_timer_.reset();
  const http2::TimePoint now = http2::Clock::now();
  for (const SharedSubmitJob& job : open_jobs_) {
    if (job->deadline <= now) {
      job->is_cancelled = true;
    } else if (job->deadline != http2::TimePoint::max()) {
      schedule_expiry(job->deadline);
    }
  }
}

// The job keeps its owner alive.
void SubmitSession::post_update(const SharedSubmitJob& job, SubmitUpdate update) {
  get_loop().post_task([this, job, update = std::move(update)]() mutable {
    if (update.error && update.error->get_code() == ErrorCode::permission_denied)
      return confirm_denial(job, std::move(update));
    add_response(*job, std::move(update));
  });
  thread_local uint32_t update_count = 0;
  if (update_count++ % updates_per_stage_sample != 0) return;
  get_loop().post_task([&metrics = context_.metrics, &loop = get_loop(), start_time = http2::Clock::now()] {
    loop.defer_task(
        [&metrics, start_time] { metrics.record_stage("response", get_elapsed_time(start_time)); });
  });
}

// Admission checks the key against the executed configuration, which can precede the one that admitted the
// caller.
void SubmitSession::confirm_denial(const SharedSubmitJob& job, SubmitUpdate update) {
  const Error denial = update.error.value();
  denial_check_.confirm_denial(
      denial, [this] { get_current_caller()->require_active_member(); },
      [this, job, update = std::move(update)](const Error& error) mutable {
        update.error = error;
        add_response(*job, std::move(update));
      });
}

void SubmitSession::refuse_job(SubmitJob& job, const Error& error) {
  if (error.get_code() != ErrorCode::unavailable) charge_calls(get_call_weight(job.admitted_bytes));
  add_response(job, {.error = error, .is_final = true});
}

void SubmitSession::add_response(SubmitJob& job, SubmitUpdate update) {
  Metrics& metrics = context_.metrics;
  const size_t receipt_count = count_receipts(update);
  if (receipt_count > 0) metrics.record_receipts(receipt_count, get_elapsed_time(job.arrival_time));
  if (receipt_count > 1 && std::ranges::all_of(update.receipts, &ReceiptRun::is_replay)) {
    usage_.work_limiter.reserve_events(receipt_count * replayed_transfer_work_bytes, http2::Clock::now());
  }
  if (update.error) {
    metrics.count_request_error(update.error->get_code());
    throttle_input(usage_.refusal_limiter, 1);
  }
  admission_.record_update(update, to_monotonic_time(http2::Clock::now()));
  if (is_open()) {
    if (!response_ && groups_responses_)
      get_loop().defer_task([self = share_as<SubmitSession>()] { self->send_responses(); });
    v1::SubmitResponse& response = response_ ? *response_->add_further_responses() : response_.emplace();
    const Bytes expected = should_check_response() ? serialize_answer(update) : Bytes();
    response = encode_response(job, update);
    if (!expected.empty() && !decodes_to_update(response, job.batch, expected)) {
      update = {.error = reject_misencoded_response(), .is_final = update.is_final};
      response = encode_response(job, update);
    }
    response.set_format_version(context_.format_version);
    response_receipt_count_ += receipt_count;
  }
  if (update.is_final) {
    if (!job.is_probe) metrics.count_batch_result(classify_result(update));
    if (job.ticket) job.ticket->leave_queue();
    if (job.waiting_bytes > 0) queue_.finish_job(job);
    --context_.active_request_count;
    open_jobs_.erase(job.position);
  }
  if (response_ && (!groups_responses_ || response_->further_responses_size() + 1 == max_submit_group_count ||
                    response_receipt_count_ * receipt_response_bytes >= submit_group_bytes)) {
    send_responses();
  }
}

void SubmitSession::send_responses() {
  if (!response_) return;
  send_proto(*response_);
  response_.reset();
  response_receipt_count_ = 0;
  advance_stream();
}

void SubmitSession::advance_stream() {
  if (end_status_ && open_jobs_.empty() && !response_) return finish_output(*end_status_);
  if (end_status_ || throttle_timer_ || waiting_bytes_ >= max_stream_waiting_bytes ||
      get_unsent_bytes() > max_unsent_bytes)
    return pause_input();
  resume_input();
}

}  // namespace lemark
