#include "pipeline/group_sender.h"

namespace lemark {
namespace {

constexpr size_t group_target_bytes = size_t{256} << 10;
static_assert(group_target_bytes + max_batch_bytes <= max_frame_batch_bytes,
              "decompress_batches must accept a group");
// Each group costs the leader a message and a job, and nothing commits before the next checkpoint. A shared
// group costs that on every voter and is stored as it is, so there is one per batching interval.
constexpr int groups_per_interval = 3;

}  // namespace

void GroupSender::start_stream(ReplicaId leader, Term term) {
  leader_ = leader;
  stream_id_ = make_stream_id(runtime_.environment.draw_random_number(), term);
  next_sequence_ = 0;
  batches_.clear();
  lookup_indexes_.clear();
  submission_ids_.clear();
  byte_count_ = 0;
  deadline_milliseconds_ = UINT64_MAX;
  closed_groups_.clear();
}

uint64_t GroupSender::send_batch(const QueuedBatch& queued, uint64_t deadline_milliseconds) {
  const uint64_t sequence = next_sequence_;
  batches_.push_back(queued.batch);
  lookup_indexes_.push_back(queued.lookup_index);
  submission_ids_.push_back(queued.submission_id);
  deadline_milliseconds_ = std::min(deadline_milliseconds_, deadline_milliseconds);
  byte_count_ += queued.batch->encoded.size();
  if (byte_count_ >= std::min(group_target_bytes, runtime_.options.frame_target_bytes) ||
      batches_.size() == max_group_batch_count)
    close_group();
  runtime_.request_progress();
  return sequence;
}

void GroupSender::probe_stream() {
  if (leader_ != runtime_.get_self() &&
      runtime_.get_time() - last_close_time_ >= runtime_.options.heartbeat_interval) {
    close_group();
  }
}

// The rate is that of queueing. On a slow uplink, the copies would delay the groups beyond their timeouts.
bool GroupSender::is_sharing() const {
  return rate_.get_bytes_per_second() >= runtime_.options.min_sharing_bytes_per_second &&
         !runtime_.status.replication.had_slow_output;
}

void GroupSender::send_group(OutgoingGroup& group) {
  messenger_.send_message(leader_, std::move(group.message));
  if (group.block) block_router_.share_block(group.block);
}

void GroupSender::close_group() {
  rate_.record_total(total_bytes_ += byte_count_, runtime_.get_time());
  if (leader_ == runtime_.get_self()) {
    return proposer_.enqueue_group({.sender = leader_,
                                    .batches = std::exchange(batches_, {}),
                                    .lookup_indexes = std::exchange(lookup_indexes_, {}),
                                    .submission_ids = std::exchange(submission_ids_, {}),
                                    .byte_count = std::exchange(byte_count_, 0)});
  }
  const auto group = closed_groups_.emplace_back(std::make_shared<OutgoingGroup>());
  group->message = {stream_id_, next_sequence_++, std::exchange(lookup_indexes_, {}),
                    is_sharing() && !batches_.empty()};
  group->message.submission_ids = std::exchange(submission_ids_, {});
  group->message.deadline_milliseconds = std::exchange(deadline_milliseconds_, UINT64_MAX);
  byte_count_ = 0;
  last_close_time_ = runtime_.get_time();
  runtime_.submit_job(JobQueue::pool, [group, batches = std::exchange(batches_, {})]() -> Completion {
    const SharedBytes compressed = compress_batches(batches);
    return [group, compressed,
            block = group->message.is_shared ? make_verified_block(compressed, batches) : nullptr] {
      group->block = block;
      group->message.tail = compressed;
      group->is_compressed = true;
    };
  });
}

void GroupSender::make_progress() {
  for (; !closed_groups_.empty() && closed_groups_.front()->is_compressed; closed_groups_.pop_front())
    send_group(*closed_groups_.front());
  if (batches_.empty()) return;
  const Duration close_time =
      last_close_time_ + runtime_.batching_interval.get_interval() / (is_sharing() ? 1 : groups_per_interval);
  if (leader_ == runtime_.get_self() || timer_.has_reached(close_time)) return close_group();
  timer_.schedule_end(close_time);
}

}  // namespace lemark
