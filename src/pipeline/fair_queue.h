#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <unordered_map>

namespace lemark {

// Gives each key an equal share of bytes, and keeps the values of one key in order.
template <typename Key, typename Value>
class FairQueue {
 public:
  bool empty() const { return queues_by_start_tag_.empty() && suspended_queues_.empty(); }
  size_t get_byte_count() const { return byte_count_; }

  void push_value(const Key& key, size_t byte_count, Value value) {
    KeyQueue& queue = queues_[key];
    if (queue.entries.empty())
      queues_by_start_tag_.emplace(std::max(queue.finish_tag, virtual_time_), &queue);
    byte_count_ += byte_count;
    queue.entries.push_back({byte_count, std::move(value)});
  }

  // Both require !empty(), and that no key is suspended.
  size_t get_next_byte_count() const {
    return queues_by_start_tag_.begin()->second->entries.front().byte_count;
  }
  Value pop_value() {
    auto node = queues_by_start_tag_.extract(queues_by_start_tag_.begin());
    KeyQueue& queue = *node.mapped();
    Entry entry = std::move(queue.entries.front());
    queue.entries.pop_front();
    byte_count_ -= entry.byte_count;
    virtual_time_ = std::max(virtual_time_, node.key());
    node.key() = queue.finish_tag = virtual_time_ + entry.byte_count;
    if (!queue.entries.empty()) queues_by_start_tag_.insert(std::move(node));
    return std::move(entry.value);
  }

  // Skips the keys whose first value fails `is_eligible`. They gain no share by waiting.
  std::optional<Value> pop_eligible_value(const auto& is_eligible) {
    std::optional<Value> value = pop_value_and_suspend_keys(is_eligible);
    resume_keys();
    return value;
  }

  // As pop_eligible_value, but the skipped keys are not tested again before resume_keys.
  std::optional<Value> pop_value_and_suspend_keys(const auto& is_eligible) {
    while (!queues_by_start_tag_.empty()) {
      const auto first = queues_by_start_tag_.begin();
      if (is_eligible(first->second->entries.front().value)) return pop_value();
      suspended_queues_.insert(suspended_queues_.end(), queues_by_start_tag_.extract(first));
    }
    return std::nullopt;
  }

  void resume_keys() {
    if (suspended_queues_.size() >= queues_by_start_tag_.size()) queues_by_start_tag_.swap(suspended_queues_);
    queues_by_start_tag_.merge(suspended_queues_);
  }

 private:
  struct Entry {
    size_t byte_count = 0;
    Value value;
  };
  struct KeyQueue {
    std::deque<Entry> entries;
    uint64_t finish_tag = 0;
  };

  using QueueIndex = std::multimap<uint64_t, KeyQueue*>;

  // Start-time fair queueing: a start tag is an offset in a virtual byte stream.
  std::unordered_map<Key, KeyQueue> queues_;
  QueueIndex queues_by_start_tag_;
  QueueIndex suspended_queues_;
  uint64_t virtual_time_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace lemark
