#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

namespace lemark {

// Shared values up to a total cost. The least recently used are evicted first. Thread-safe.
template <typename Key, typename Value>
class LruCache {
 public:
  using SharedValue = std::shared_ptr<Value>;

  explicit LruCache(size_t max_cost) : max_cost_(max_cost) {}

  // Returns the cached value, or else caches the result of `create_value`, which runs without the lock.
  // Concurrent calls for one key return the same value.
  SharedValue find_or_create(const Key& key, size_t cost, const auto& create_value) {
    std::unique_lock lock(mutex_);
    if (SharedValue value = find_value(key)) return value;
    lock.unlock();
    SharedValue created = create_value();
    lock.lock();
    if (SharedValue value = find_value(key)) return value;
    positions_[key] = entries_.insert(entries_.begin(), {key, created, cost});
    for (total_cost_ += cost; total_cost_ > max_cost_; entries_.pop_back()) {
      total_cost_ -= entries_.back().cost;
      positions_.erase(entries_.back().key);
    }
    return created;
  }

 private:
  struct Entry {
    Key key;
    SharedValue value;
    size_t cost = 0;
  };

  SharedValue find_value(const Key& key) {
    const auto position = positions_.find(key);
    if (position == positions_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, position->second);
    return position->second->value;
  }

  const size_t max_cost_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // Most recently used first.
  std::map<Key, typename std::list<Entry>::iterator> positions_;
  size_t total_cost_ = 0;
};

}  // namespace lemark
