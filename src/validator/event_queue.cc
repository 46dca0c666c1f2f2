#include "validator/event_queue.h"

namespace lemark {
namespace {

constexpr uint64_t min_replayed_count = 512;
constexpr size_t max_idle_slot_count = 4096;

}  // namespace

QueuedEvent& EventQueue::push_event() {
  const uint64_t needed_count = get_pending_count() + std::min(replayed_count_, min_replayed_count) + 1;
  if (needed_count > slots_.size()) {
    resize_slots(slots_.size() * 2);
  } else if (slots_.size() > max_idle_slot_count && get_pending_count() == 0) {
    resize_slots(slots_.size() / 2);
  }
  if (received_count_ - first_retained_number_ == slots_.size()) ++first_retained_number_;
  return slots_[received_count_++ & (slots_.size() - 1)];
}

void EventQueue::resize_slots(size_t slot_count) {
  first_retained_number_ =
      received_count_ - std::min<uint64_t>(received_count_ - first_retained_number_, slot_count);
  std::vector<QueuedEvent> slots(slot_count);
  for (uint64_t number = first_retained_number_; number < received_count_; ++number) {
    slots[number & (slot_count - 1)] = get_event(number);
  }
  slots_ = std::move(slots);
}

}  // namespace lemark
