#pragma once

#include <algorithm>

#include "common/types.h"

namespace lemark {

// An auditor's lookups, the backlog of a feed and a peer's backfill can each occupy several cores, and their
// completions the replica thread. While payments queue, the jobs of all those together get half of one core:
// one runs at a time, and a pause of the same duration follows it. So they slow down, but still finish.
class BackgroundPacer {
 public:
  // A backlog comes and goes with each commit, so the pacing outlasts it.
  static constexpr Duration backlog_lifetime = std::chrono::milliseconds(250);
  // A longer job is probably waiting for an archive, and must not block the others.
  static constexpr Duration max_job_interval = std::chrono::milliseconds(100);

  void record_write_backlog(Duration now) { pacing_end_time_ = now + backlog_lifetime; }
  bool can_start_job(Duration now) const { return now >= std::min(pacing_end_time_, next_start_time_); }
  void record_job_start(Duration now) {
    last_start_time_ = now;
    next_start_time_ = now + max_job_interval;
  }
  void record_job_end(Duration start_time, Duration now) {
    if (start_time == last_start_time_)
      next_start_time_ = std::min(next_start_time_, now + (now - start_time));
  }

 private:
  Duration pacing_end_time_{};
  Duration last_start_time_{};
  Duration next_start_time_{};
};

}  // namespace lemark
