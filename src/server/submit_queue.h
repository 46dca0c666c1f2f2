#pragma once

#include <deque>

#include "server/service_loop.h"
#include "server/submit_job.h"

namespace lemark {

// Admits and verifies the batches of one RPC thread. At the end of each iteration the members take turns, as
// far as they have credit. Small batches are verified there as one group, and large ones by the workers.
class SubmitQueue {
 public:
  explicit SubmitQueue(ServiceLoop& loop) : context_(loop.get_context()), loop_(loop.get_event_loop()) {}

  // Returns false if too many requests of the job's member are waiting.
  bool try_add_job(const SharedSubmitJob& job);
  // Returns the credit of a job that was added, and now has its final update.
  void finish_job(const SubmitJob& job);

 private:
  struct MemberQueue {
    std::deque<SharedSubmitJob> jobs;
    http2::TimePoint resume_time;  // Set by the member's work rate.
    size_t worker_job_count = 0;
  };

  void admit_jobs();
  // Returns false if the first job of `queue` must wait.
  bool try_admit_job(MemberQueue& queue, http2::TimePoint now);
  void verify_on_worker(MemberQueue& queue, SharedSubmitJob job);
  void finish_check(SubmitJob& job, const std::optional<Error>& error);
  // Thread-safe. Sets the batch of each job, or returns its error.
  std::vector<std::optional<Error>> check_jobs(std::span<const SharedSubmitJob> jobs) const;

  ServiceContext& context_;
  http2::EventLoop& loop_;
  std::unordered_map<const CallerUsage*, MemberQueue> queues_;
  std::deque<MemberQueue*> active_queues_;  // Those with jobs, in the order of their turns.
  std::vector<SharedSubmitJob> small_jobs_;
  size_t iteration_bytes_ = 0;
  bool is_admission_deferred_ = false;
  http2::EventLoop::TimerId retry_timer_;
};

}  // namespace lemark
