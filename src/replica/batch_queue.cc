#include "replica/batch_queue.h"

namespace lemark {

size_t BatchQueue::get_member_byte_count(std::string_view member) const {
  const auto entry = members_.find(member);
  return entry == members_.end() ? 0 : entry->second.byte_count;
}

void BatchQueue::push_submission(Submission submission) {
  MemberQueue& queue = members_[std::string(submission.batch->member)];
  if (queue.submissions.empty()) turns_.emplace(std::max(queue.next_turn, current_turn_), &queue);
  queue.byte_count += submission.batch->encoded.size();
  byte_count_ += submission.batch->encoded.size();
  ++batch_count_;
  queue.submissions.push_back(std::move(submission));
}

Submission BatchQueue::pop_submission() {
  auto turn = turns_.extract(turns_.begin());
  MemberQueue& queue = *turn.mapped();
  Submission submission = std::move(queue.submissions.front());
  queue.submissions.pop_front();
  const size_t batch_bytes = submission.batch->encoded.size();
  queue.byte_count -= batch_bytes;
  byte_count_ -= batch_bytes;
  --batch_count_;
  current_turn_ = turn.key();
  turn.key() = queue.next_turn = current_turn_ + batch_bytes;
  if (!queue.submissions.empty()) turns_.insert(std::move(turn));
  return submission;
}

}  // namespace lemark
