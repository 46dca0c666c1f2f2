#pragma once

#include <deque>
#include <map>

#include "replica/environment.h"
#include "simulation/context.h"

namespace lemark::simulation {

// The upper bounds of the random delays inside one host.
struct HostLatencies {
  Duration disk_job = 2ms;
  Duration cpu_job = 200us;
  Duration completion = 50us;
};

// The lanes of one process. A job runs at one random time and its completion at a later one, so a crash
// can fall between them.
class JobLanes {
 public:
  // Runs a task in the process after a delay, unless the process has ended by then.
  using TaskScheduler = std::function<void(Duration, Completion)>;

  JobLanes(RandomSource& random, HostLatencies latencies, TaskScheduler schedule_task)
      : random_(random), latencies_(latencies), schedule_task_(std::move(schedule_task)) {}

  void submit_job(Lane lane, Job job);
  // A stalled lane runs no job.
  void set_stalled(Lane lane, bool is_stalled);
  // While completions are held, the lane's jobs still run.
  void set_completions_held(Lane lane, bool is_held);
  void resume_all();

 private:
  struct LaneState {
    std::deque<Job> jobs;
    std::deque<Completion> completions;
    size_t scheduled_job_count = 0;
    bool is_stalled = false;
    bool holds_completions = false;
  };

  void schedule_jobs(Lane lane);
  void run_job(Lane lane);
  void schedule_completion(Lane lane);

  RandomSource& random_;
  HostLatencies latencies_;
  TaskScheduler schedule_task_;
  std::map<Lane, LaneState> lanes_;
};

}  // namespace lemark::simulation
