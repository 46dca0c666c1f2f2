#pragma once

#include <functional>
#include <span>

#include "common/error.h"
#include "common/types.h"
#include "pipeline/fair_queue.h"

namespace lemark {

// Starts the clients' reads on the replica thread, in short slices between its other tasks. Parties take
// turns, and reads are paced while writes have a backlog. Members poll their transfers most when writes are
// slow, so those polls have a scheduler of their own, with a lower rate, and no other read waits for them.
class ReadScheduler {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;
  struct Read {
    const void* party = nullptr;
    // With an error, the read must fail instead of starting.
    std::function<void(const Error* error)> start;
    TimePoint arrival_time;
  };
  struct Dependencies {
    std::function<TimePoint()> get_time;
    std::function<void(Duration delay, std::function<void()> task)> schedule_task;
    std::function<bool()> has_write_backlog;
  };

  static constexpr size_t slice_read_count = 128;
  // Per pacing_interval.
  static constexpr size_t paced_poll_count = 8;
  static constexpr size_t paced_read_count = 64;
  static constexpr Duration pacing_interval = std::chrono::milliseconds(4);

  // A read fails with `overloaded` once it has waited for `timeout`, or at once if the pacing of its party's
  // earlier reads takes half of that.
  ReadScheduler(Dependencies dependencies, Duration timeout, size_t paced_count)
      : dependencies_(std::move(dependencies)), timeout_(timeout), paced_count_(paced_count) {}

  void add_reads(std::span<Read> reads);

 private:
  Duration estimate_paced_delay(const void* party) const;
  void run_slice();

  const Dependencies dependencies_;
  const Duration timeout_;
  const size_t paced_count_;
  FairQueue<const void*, Read> queue_;
  std::unordered_map<const void*, size_t> waiting_counts_;  // Of the parties in queue_.
  bool is_slice_scheduled_ = false;
};

}  // namespace lemark
