#pragma once

#include <pthread.h>

#include <string>
#include <string_view>
#include <thread>

namespace lemark {

// Starts a thread whose `name` (at most 15 bytes) appears in top, perf and debuggers.
template <typename Function>
std::jthread start_named_thread(std::string_view name, Function function) {
  return std::jthread([name = std::string(name), function = std::move(function)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    function();
  });
}

}  // namespace lemark
