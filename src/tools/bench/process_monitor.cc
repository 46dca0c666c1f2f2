#include "tools/bench/process_monitor.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <filesystem>
#include <fstream>
#include <utility>

namespace lemark {
namespace {

constexpr double saturated_thread_load = 0.9;

}  // namespace

void ProcessMonitor::sample_threads(ProcessUsage& usage) {
  const double seconds = std::chrono::duration<double>(Clock::now() - sample_time_).count();
  if (seconds < 1) return;
  sample_time_ = Clock::now();
  double max_load = 0;
  for (const auto& [thread, time] : read_thread_times()) {
    const ThreadTime previous = std::exchange(thread_times_[thread], time);
    const double run_seconds = (time.run_nanoseconds - previous.run_nanoseconds) / 1e9;
    const double wait_seconds = (time.wait_nanoseconds - previous.wait_nanoseconds) / 1e9;
    usage.cpu_seconds += run_seconds;
    max_load = std::max(max_load, (run_seconds + wait_seconds) / seconds);
  }
  usage.max_thread_load = std::max(usage.max_thread_load, max_load);
  if (max_load >= saturated_thread_load) ++usage.saturated_second_count;
}

std::map<std::string, ProcessMonitor::ThreadTime> ProcessMonitor::read_thread_times() {
  std::map<std::string, ThreadTime> times;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    ThreadTime time;
    if (std::ifstream(entry.path() / "schedstat") >> time.run_nanoseconds >> time.wait_nanoseconds) {
      times[entry.path().filename()] = time;
    }
  }
  return times;
}

size_t count_open_connections() {
  size_t connection_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
        info.tcpi_state == TCP_ESTABLISHED) {
      ++connection_count;
    }
  }
  return connection_count;
}

}  // namespace lemark
