#include "pipeline/batch_queue.h"

namespace lemark {

void BatchQueue::push_batch(QueuedBatch queued) {
  MemberQueue& queue = members_[{queued.sender, std::string(queued.batch->member)}];
  if (queue.batches.empty()) queues_by_start_tag_.emplace(std::max(queue.finish_tag, virtual_time_), &queue);
  const size_t batch_bytes = get_charged_bytes(*queued.batch);
  byte_count_ += batch_bytes;
  sender_byte_counts_.at(queued.sender) += batch_bytes;
  ++batch_count_;
  queue.batches.push_back(std::move(queued));
}

QueuedBatch BatchQueue::pop_batch() {
  auto node = queues_by_start_tag_.extract(queues_by_start_tag_.begin());
  MemberQueue& queue = *node.mapped();
  QueuedBatch queued = std::move(queue.batches.front());
  queue.batches.pop_front();
  const size_t batch_bytes = get_charged_bytes(*queued.batch);
  byte_count_ -= batch_bytes;
  sender_byte_counts_[queued.sender] -= batch_bytes;
  --batch_count_;
  virtual_time_ = node.key();
  node.key() = queue.finish_tag = virtual_time_ + batch_bytes;
  if (!queue.batches.empty()) queues_by_start_tag_.insert(std::move(node));
  return queued;
}

}  // namespace lemark
