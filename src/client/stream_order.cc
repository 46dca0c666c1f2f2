#include "client/stream_order.h"

#include "common/error.h"

namespace lemark {

void StreamOrder::add_waiting_batch(uint64_t batch_id) {
  sequences_.try_emplace(batch_id);
  waiting_ids_.insert(batch_id);
}

bool StreamOrder::follows_failed_attempt(uint64_t batch_id) const {
  const auto position = sequences_.find(batch_id);
  if (position == sequences_.end()) return false;
  if (lost_range_.first < position->second && position->second <= lost_range_.second) return true;
  if (position == sequences_.begin()) return false;
  return (!waiting_ids_.empty() && *waiting_ids_.begin() < batch_id) ||
         std::prev(position)->second > position->second;
}

std::optional<uint64_t> StreamOrder::find_next_batch() const {
  if (waiting_ids_.empty() || !can_follow_predecessor(sequences_.find(*waiting_ids_.begin())))
    return std::nullopt;
  return *waiting_ids_.begin();
}

StreamPosition StreamOrder::assign_position(uint64_t batch_id) {
  LEMARK_CHECK(find_next_batch() == batch_id, "batch {} is not the next of its stream", batch_id);
  waiting_ids_.erase(batch_id);
  sequences_[batch_id] = ++last_sequence_;
  return {stream_id_, last_sequence_, /*follows_previous=*/sequences_.begin()->first != batch_id};
}

void StreamOrder::record_lost_batch(uint64_t batch_id) {
  if (const auto position = sequences_.find(batch_id); position != sequences_.end())
    lost_range_ = {position->second, last_sequence_};
}

void StreamOrder::remove_batch(uint64_t batch_id) {
  sequences_.erase(batch_id);
  waiting_ids_.erase(batch_id);
}

std::vector<uint64_t> StreamOrder::remove_executed_batches(uint64_t batch_id) {
  if (!contains_batch(batch_id)) return {};
  sequences_.erase(sequences_.begin(), sequences_.upper_bound(batch_id));
  const auto end = waiting_ids_.upper_bound(batch_id);
  std::vector<uint64_t> removed_ids(waiting_ids_.begin(), end);
  waiting_ids_.erase(waiting_ids_.begin(), end);
  return removed_ids;
}

}  // namespace lemark
