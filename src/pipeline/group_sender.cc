#include "pipeline/group_sender.h"

namespace lemark {
namespace {

constexpr size_t group_target_bytes = size_t{128} << 10;
static_assert(group_target_bytes + max_batch_bytes <= max_frame_batch_bytes,
              "decompress_batches must accept a group");
// Each group costs the leader a message and a job, and nothing commits before the next checkpoint.
constexpr int groups_per_checkpoint = 3;

}  // namespace

PeerMessage create_forwarding_message(const QueuedBatch& queued) {
  if (queued.lookup_index) return ConditionalBatch{*queued.lookup_index, queued.batch->encoded};
  return ForwardedBatch{queued.batch->encoded};
}

void GroupSender::start_stream(ReplicaId leader) {
  leader_ = leader;
  uses_groups_ = leader == runtime_.get_self() || conditions_.get_format_version() > initial_format_version;
  stream_id_ = runtime_.environment.draw_random_number();
  next_sequence_ = 0;
  batches_.clear();
  lookup_indexes_.clear();
  byte_count_ = 0;
  closed_groups_.clear();
}

uint64_t GroupSender::send_batch(const QueuedBatch& queued) {
  const uint64_t sequence = next_sequence_;
  if (leader_ == runtime_.get_self()) {
    proposer_.enqueue_batch(queued);
  } else if (!uses_groups_) {
    messenger_.send_message(leader_, create_forwarding_message(queued));
  } else {
    batches_.push_back(queued.batch);
    lookup_indexes_.push_back(queued.lookup_index);
    byte_count_ += queued.batch->encoded.size();
    if (byte_count_ >= group_target_bytes || batches_.size() == max_group_batch_count) close_group();
    runtime_.request_progress();
  }
  return sequence;
}

void GroupSender::probe_stream() {
  if (uses_groups_ && leader_ != runtime_.get_self() &&
      runtime_.get_time() - last_close_time_ >= runtime_.options.heartbeat_interval) {
    close_group();
  }
}

void GroupSender::close_group() {
  const auto group = closed_groups_.emplace_back(std::make_shared<OutgoingGroup>());
  group->message = {stream_id_, next_sequence_++, std::exchange(lookup_indexes_, {})};
  byte_count_ = 0;
  last_close_time_ = runtime_.get_time();
  runtime_.submit_job(JobQueue::pool, [group, batches = std::exchange(batches_, {})]() -> Completion {
    return [group, compressed = compress_batches(batches)] {
      group->message.tail = compressed;
      group->is_compressed = true;
    };
  });
}

void GroupSender::make_progress() {
  for (; !closed_groups_.empty() && closed_groups_.front()->is_compressed; closed_groups_.pop_front())
    messenger_.send_message(leader_, std::move(closed_groups_.front()->message));
  if (batches_.empty()) return;
  const Duration close_time = last_close_time_ + runtime_.options.checkpoint_interval / groups_per_checkpoint;
  if (runtime_.get_time() >= close_time) return close_group();
  timer_.schedule_wakeup(runtime_, close_time);
}

}  // namespace lemark
