#include "server/submit_queue.h"

#include "common/compression.h"
#include "common/text.h"

namespace lemark {
namespace {

// A handoff to a worker and back costs as much as checking a batch with this credit.
constexpr size_t max_inline_bytes = size_t{24} << 10;
// The credit that one iteration checks itself, in about a millisecond.
constexpr size_t max_iteration_bytes = size_t{1} << 20;
// Of one member. Their transfers are not yet charged.
constexpr size_t max_worker_job_count = 8;
// What each transfer after the first counts toward the work rate.
constexpr size_t transfer_work_bytes = 1024;
// Another thread may return a member's credit.
constexpr auto credit_poll_interval = std::chrono::milliseconds(1);

size_t get_uncompressed_bytes(const v1::SubmitRequest& request) {
  return std::min<size_t>(request.uncompressed_size(), max_batch_bytes);
}

SharedBatch parse_own_batch(const Caller& caller, v1::SubmitRequest& request) {
  const SharedBytes encoded(std::move(*request.mutable_batch()));
  const size_t uncompressed_bytes = get_uncompressed_bytes(request);
  SharedBatch batch = parse_batch(
      uncompressed_bytes == 0 ? encoded : decompress_bytes(encoded.get_view(), uncompressed_bytes));
  if (batch->member != caller.name || batch->public_key != caller.public_key) {
    throw_error(ErrorCode::permission_denied, "member {} may not submit a batch of member {} with key {}",
                quote_text(caller.name), quote_text(batch->member), to_hex(batch->public_key));
  }
  return batch;
}

}  // namespace

bool SubmitQueue::try_add_job(const SharedSubmitJob& job) {
  CallerUsage& usage = *job->caller->usage;
  const size_t waiting_bytes = job->request.batch().size() + signature_credit_bytes;
  if (!context_.submit_credits.try_add_waiting_bytes(usage.submit_account, waiting_bytes,
                                                     context_.callers.get_member_count()))
    return false;
  MemberQueue& queue = queues_[&usage];
  job->waiting_bytes = waiting_bytes;
  if (queue.jobs.empty()) active_queues_.push_back(&queue);
  queue.jobs.push_back(job);
  if (!std::exchange(is_admission_deferred_, true)) loop_.defer_task([this] { admit_jobs(); });
  return true;
}

void SubmitQueue::finish_job(const SubmitJob& job) {
  context_.submit_credits.release_credit(job.caller->usage->submit_account, job.admitted_bytes);
}

void SubmitQueue::admit_jobs() {
  is_admission_deferred_ = false;
  const http2::TimePoint now = http2::Clock::now();
  iteration_bytes_ = 0;
  std::vector<MemberQueue*> blocked_queues;
  while (!active_queues_.empty() && iteration_bytes_ < max_iteration_bytes) {
    MemberQueue* queue = active_queues_.front();
    active_queues_.pop_front();
    if (!try_admit_job(*queue, now)) {
      blocked_queues.push_back(queue);
    } else if (!queue->jobs.empty()) {
      active_queues_.push_back(queue);
    }
  }
  const http2::TimePoint retry_time = active_queues_.empty() ? now + credit_poll_interval : now;
  active_queues_.insert(active_queues_.end(), blocked_queues.begin(), blocked_queues.end());
  loop_.cancel_task(retry_timer_);
  if (!active_queues_.empty()) {
    retry_timer_ = loop_.schedule_task(retry_time, [this] {
      if (!is_admission_deferred_) admit_jobs();
    });
  }
  if (small_jobs_.empty()) return;
  const std::vector<std::optional<Error>> errors = check_jobs(small_jobs_);
  for (size_t index = 0; index < errors.size(); ++index) finish_check(*small_jobs_[index], errors[index]);
  small_jobs_.clear();
}

bool SubmitQueue::try_admit_job(MemberQueue& queue, http2::TimePoint now) {
  SharedSubmitJob job = queue.jobs.front();
  CallerUsage& usage = *job->caller->usage;
  const bool is_abandoned = job->is_cancelled || now >= job->deadline;
  const size_t uncompressed_bytes = get_uncompressed_bytes(job->request);
  const size_t credit_bytes = job->waiting_bytes + uncompressed_bytes;
  if (!is_abandoned) {
    if (now < queue.resume_time || queue.worker_job_count == max_worker_job_count ||
        !context_.submit_credits.try_acquire_credit(usage.submit_account, credit_bytes,
                                                    context_.callers.get_member_count())) {
      return false;
    }
    job->admitted_bytes = credit_bytes;
    queue.resume_time = now + usage.work_limiter.reserve_events(credit_bytes, now);
  }
  queue.jobs.pop_front();
  context_.submit_credits.remove_waiting_bytes(usage.submit_account, job->waiting_bytes);
  job->owner->handle_dequeued_job(job);
  iteration_bytes_ += std::min(credit_bytes, max_inline_bytes);
  if (is_abandoned) {
    context_.metrics.count_event("abandoned_batch_dropped");
    job->owner->handle_checked_job(
        *job, Error(ErrorCode::unavailable, "the batch was not admitted in time for its timeout_ms"));
  } else if (credit_bytes <= max_inline_bytes) {
    small_jobs_.push_back(std::move(job));
  } else {
    verify_on_worker(queue, std::move(job));
  }
  return true;
}

void SubmitQueue::verify_on_worker(MemberQueue& queue, SharedSubmitJob job) {
  ++queue.worker_job_count;
  WorkerPool::FairShare& share = job->caller->usage->worker_share;
  const size_t cost = job->admitted_bytes;
  context_.workers.submit_fair_task(share, cost, [this, &queue, job = std::move(job)] {
    loop_.post_task([this, &queue, job, error = check_jobs({&job, 1}).front()] {
      --queue.worker_job_count;
      finish_check(*job, error);
    });
  });
}

void SubmitQueue::finish_check(SubmitJob& job, const std::optional<Error>& error) {
  if (job.batch && job.batch->items.size() > 1) {
    CallerUsage& usage = *job.caller->usage;
    const size_t credit_bytes = (job.batch->items.size() - 1) * transfer_credit_bytes;
    job.admitted_bytes += credit_bytes;
    context_.submit_credits.acquire_credit(usage.submit_account, credit_bytes);
    usage.work_limiter.reserve_events((job.batch->items.size() - 1) * transfer_work_bytes,
                                      http2::Clock::now());
  }
  job.owner->handle_checked_job(job, error);
}

std::vector<std::optional<Error>> SubmitQueue::check_jobs(std::span<const SharedSubmitJob> jobs) const {
  std::vector<std::optional<Error>> errors(jobs.size());
  std::vector<SharedBatch> batches;
  batches.reserve(jobs.size());
  for (size_t index = 0; index < jobs.size(); ++index) {
    try {
      jobs[index]->batch = batches.emplace_back(parse_own_batch(*jobs[index]->caller, jobs[index]->request));
    } catch (const Error& error) {
      errors[index] = error;
    }
  }
  std::vector<std::optional<Error>> signature_errors =
      context_.signature_cache.find_signature_errors(batches);
  auto next_error = signature_errors.begin();
  for (std::optional<Error>& error : errors) {
    if (!error) error = std::move(*next_error++);
  }
  return errors;
}

}  // namespace lemark
