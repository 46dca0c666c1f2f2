#pragma once

#include <sys/resource.h>

#include <chrono>
#include <ctime>

namespace lemark {

// The total usage of all threads during the measured operations.
struct Usage {
  double elapsed_seconds = 0;
  double cpu_seconds = 0;
  double read_bytes = 0;  // From the disk, and not from the page cache.
  double written_bytes = 0;

  Usage& measure_operation(const auto& operation) {
    constexpr double block_bytes = 512;
    rusage before{};
    rusage after{};
    getrusage(RUSAGE_SELF, &before);
    const auto start_time = std::chrono::steady_clock::now();
    const std::clock_t start_cpu_time = std::clock();
    operation();
    cpu_seconds += static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    elapsed_seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
    getrusage(RUSAGE_SELF, &after);
    read_bytes += static_cast<double>(after.ru_inblock - before.ru_inblock) * block_bytes;
    written_bytes += static_cast<double>(after.ru_oublock - before.ru_oublock) * block_bytes;
    return *this;
  }
};

}  // namespace lemark
