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
  bool empty() const { return queues_by_start_tag_.empty(); }
  size_t get_byte_count() const { return byte_count_; }

  void push_value(const Key& key, size_t byte_count, Value value) {
    KeyQueue& queue = queues_[key];
    if (queue.entries.empty())
      queues_by_start_tag_.emplace(std::max(queue.finish_tag, virtual_time_), &queue);
    byte_count_ += byte_count;
    queue.entries.push_back({byte_count, std::move(value)});
  }

  // Both require !empty().
  size_t get_next_byte_count() const {
    return queues_by_start_tag_.begin()->second->entries.front().byte_count;
  }
  Value pop_value() { return pop_from_queue(queues_by_start_tag_.begin()); }

  // Skips the keys whose first value fails `is_eligible`. They gain no share by waiting.
  std::optional<Value> pop_eligible_value(const auto& is_eligible) {
    const auto position = std::ranges::find_if(queues_by_start_tag_, [&](const auto& entry) {
      return is_eligible(entry.second->entries.front().value);
    });
    if (position == queues_by_start_tag_.end()) return std::nullopt;
    return pop_from_queue(position);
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

  Value pop_from_queue(typename QueueIndex::iterator position) {
    auto node = queues_by_start_tag_.extract(position);
    KeyQueue& queue = *node.mapped();
    Entry entry = std::move(queue.entries.front());
    queue.entries.pop_front();
    byte_count_ -= entry.byte_count;
    virtual_time_ = std::max(virtual_time_, node.key());
    node.key() = queue.finish_tag = virtual_time_ + entry.byte_count;
    if (!queue.entries.empty()) queues_by_start_tag_.insert(std::move(node));
    return std::move(entry.value);
  }

  // Start-time fair queueing: a start tag is an offset in a virtual byte stream.
  std::unordered_map<Key, KeyQueue> queues_;
  QueueIndex queues_by_start_tag_;
  uint64_t virtual_time_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace lemark
