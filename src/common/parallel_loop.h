#pragma once

#include <cstddef>
#include <functional>

namespace lemark {

using LoopBody = std::function<void(size_t index)>;
// Calls `body` once for each index below `count`, in any order and possibly on several threads, and returns
// when no call is running. If a call throws, it may skip the others, and it rethrows one exception.
using ParallelLoop = std::function<void(size_t count, const LoopBody& body)>;

// The ParallelLoop that uses only the calling thread.
inline void run_serial_loop(size_t count, const LoopBody& body) {
  for (size_t index = 0; index < count; ++index) body(index);
}

}  // namespace lemark
