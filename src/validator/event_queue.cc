#include "validator/event_queue.h"

namespace lemark {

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
