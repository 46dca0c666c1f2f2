#pragma once

#include <vector>

#include "trace/trace_file_format.h"

namespace lemark {

struct QueuedEvent {
  TraceRecord record;
  // The Lamport time, raised so that it also increases across restarts.
  uint64_t order_time = 0;
  // The number of the latest poll at the event's arrival.
  uint64_t arrival_poll = 0;

  static auto tie_fields(auto& self) { return std::tie(self.record, self.order_time, self.arrival_poll); }
};

// One replica's events, numbered from zero: those that await replay, and the latest replayed ones.
class EventQueue {
 public:
  QueuedEvent& push_event() {
    const uint64_t required_count = get_pending_count() + std::min(replayed_count_, min_replayed_count) + 1;
    if (required_count > slots_.size()) {
      resize_slots(slots_.size() * 2);
    } else if (slots_.size() > max_idle_slot_count && get_pending_count() == 0) {
      resize_slots(slots_.size() / 2);
    }
    if (received_count_ - first_retained_number_ == slots_.size()) ++first_retained_number_;
    return slots_[received_count_++ & (slots_.size() - 1)];
  }
  const QueuedEvent& get_next_event() const { return get_event(replayed_count_); }
  void pop_event() { ++replayed_count_; }

  uint64_t get_received_count() const { return received_count_; }
  uint64_t get_replayed_count() const { return replayed_count_; }
  uint64_t get_pending_count() const { return received_count_ - replayed_count_; }
  // The lowest number that get_event accepts.
  uint64_t get_first_retained_number() const { return first_retained_number_; }
  const QueuedEvent& get_event(uint64_t number) const { return slots_[number & (slots_.size() - 1)]; }

  static auto tie_fields(auto& self) {
    return std::tie(self.slots_, self.first_retained_number_, self.replayed_count_, self.received_count_);
  }

 private:
  static constexpr uint64_t min_replayed_count = 512;
  static constexpr size_t max_idle_slot_count = 4096;

  void resize_slots(size_t slot_count);

  std::vector<QueuedEvent> slots_ = std::vector<QueuedEvent>(64);  // A ring whose size is a power of two.
  uint64_t first_retained_number_ = 0;
  uint64_t replayed_count_ = 0;
  uint64_t received_count_ = 0;
};

}  // namespace lemark
