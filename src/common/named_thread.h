#pragma once

#include <pthread.h>

#include <string>
#include <string_view>
#include <thread>

namespace lemark {

// How a thread competes for a core. A commit passes through a dozen threads, and on a busy machine each
// would otherwise wait up to a whole time slice of 3 ms (journal/throughput.md).
enum class ThreadClass {
  serial,       // A relay for which every commit queues. It has a higher weight, if RLIMIT_NICE permits.
  relay,        // Runs briefly between events. The shortest slice, with which it preempts the others.
  computation,  // Works for a commit that is waiting.
  background,   // Has a lower weight, and never preempts another thread when it wakes.
};

// Applies to the calling thread. Linux honours the slice from version 6.12 on.
void set_thread_class(ThreadClass thread_class);

// Starts a thread whose `name` (at most 15 bytes) appears in top, perf and debuggers.
template <typename Function>
std::jthread start_named_thread(std::string_view name, ThreadClass thread_class, Function function) {
  return std::jthread([name = std::string(name), thread_class, function = std::move(function)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    set_thread_class(thread_class);
    function();
  });
}

}  // namespace lemark
