#include "replica/batch_queue.h"

namespace lemark {
namespace {

// No member's name has a space.
std::string get_sender_name(const Submission& submission) {
  return submission.forwarder == no_replica ? std::string(submission.batch->member)
                                            : "replica " + format_replica_name(submission.forwarder);
}

}  // namespace

std::optional<Error> BatchQueue::find_overload_error(const Submission& submission, size_t max_bytes) const {
  const auto entry = members_.find(get_sender_name(submission));
  if (entry == members_.end() || entry->second.byte_count < max_bytes) return std::nullopt;
  return Error(ErrorCode::overloaded,
               fmt::format("{} bytes from {} are waiting", entry->second.byte_count, entry->first));
}

void BatchQueue::push_submission(Submission submission) {
  MemberQueue& queue = members_[get_sender_name(submission)];
  if (queue.submissions.empty())
    queues_by_start_tag_.emplace(std::max(queue.finish_tag, virtual_time_), &queue);
  queue.byte_count += submission.batch->encoded.size();
  byte_count_ += submission.batch->encoded.size();
  ++batch_count_;
  queue.submissions.push_back(std::move(submission));
}

Submission BatchQueue::pop_submission() {
  auto node = queues_by_start_tag_.extract(queues_by_start_tag_.begin());
  MemberQueue& queue = *node.mapped();
  Submission submission = std::move(queue.submissions.front());
  queue.submissions.pop_front();
  const size_t batch_bytes = submission.batch->encoded.size();
  queue.byte_count -= batch_bytes;
  byte_count_ -= batch_bytes;
  --batch_count_;
  virtual_time_ = node.key();
  node.key() = queue.finish_tag = virtual_time_ + batch_bytes;
  if (!queue.submissions.empty()) queues_by_start_tag_.insert(std::move(node));
  return submission;
}

}  // namespace lemark
