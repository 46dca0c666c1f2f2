#pragma once

#include <map>
#include <string>

#include "client/backoff.h"

namespace lemark {

struct ProcessUsage {
  double cpu_seconds = 0;
  // The highest share of a sampling period in which one thread ran or waited for a core.
  double max_thread_load = 0;
  size_t saturated_second_count = 0;
};

// Measures the threads of this process, from construction on.
class ProcessMonitor {
 public:
  ProcessMonitor() : thread_times_(read_thread_times()) {}

  // Does nothing within a second of the previous sample.
  void sample_threads(ProcessUsage& usage);

 private:
  struct ThreadTime {
    double run_nanoseconds = 0;
    double wait_nanoseconds = 0;
  };

  static std::map<std::string, ThreadTime> read_thread_times();

  std::map<std::string, ThreadTime> thread_times_;
  TimePoint sample_time_ = Clock::now();
};

// The established TCP connections of this process.
size_t count_open_connections();

}  // namespace lemark
