#pragma once

#include <deque>
#include <map>

#include "runtime/environment.h"
#include "simulation/context.h"

namespace lemark::simulation {

// The upper bounds of the random delays inside one host.
struct HostLatencies {
  Duration disk_job = 2ms;
  Duration cpu_job = 200us;
  Duration completion = 50us;
};

// The queues of one process. A job runs at one random time and its completion at a later one, so a crash
// can fall between them.
class JobQueues {
 public:
  // Runs a task in the process after a delay, unless the process has ended by then.
  using TaskScheduler = std::function<void(Duration, Completion)>;

  JobQueues(RandomSource& random, HostLatencies latencies, TaskScheduler schedule_task)
      : random_(random), latencies_(latencies), schedule_task_(std::move(schedule_task)) {}

  void submit_job(JobQueue queue, Job job);
  // A stalled queue runs no job.
  void set_stalled(JobQueue queue, bool is_stalled);
  // While completions are held, the queue's jobs still run.
  void set_completions_held(JobQueue queue, bool is_held);
  // Adds `delay` to each job of the log and of the signer, until resume_all.
  void set_sync_delay(Duration delay) { sync_delay_ = delay; }
  void resume_all();

 private:
  struct QueueState {
    std::deque<Job> jobs;
    std::deque<Completion> completions;
    size_t scheduled_job_count = 0;
    bool is_stalled = false;
    bool holds_completions = false;
  };

  void schedule_jobs(JobQueue queue);
  void run_job(JobQueue queue);
  void schedule_completion(JobQueue queue);

  RandomSource& random_;
  HostLatencies latencies_;
  Duration sync_delay_{};
  TaskScheduler schedule_task_;
  std::map<JobQueue, QueueState> queues_;
};

}  // namespace lemark::simulation
