#pragma once

#include <atomic>

namespace lemark {

// Raises `target` to `value`, unless it is already higher.
template <typename Value>
void store_max(std::atomic<Value>& target, Value value) {
  Value current = target;
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

}  // namespace lemark
