#include "pipeline/frame_assembler.h"

#include "pipeline/frame_window.h"
#include "wire/compact_frame.h"

namespace lemark {
namespace {

// Only the first frames look for their blocks, which bounds the cost of each event.
constexpr size_t max_active_frame_count = 32;

}  // namespace

void FrameAssembler::handle_message(const Cause& cause, const CompactFrame& message) {
  if (!frame_receiver_.is_current(cause, message.subscription_id))
    return frame_receiver_.observe_stale_frame(cause.sender, message.tail.size());
  const size_t encoded_bytes = validate_compact_frame(message);
  if (queued_bytes_ >= max_window_bytes + max_frame_bytes || frames_.size() > max_window_frame_count)
    throw_error(ErrorCode::invalid_argument, "the source exceeds its send window");
  // The network has repeated it, and the first copy has taken the blocks.
  if (std::exchange(subscription_id_, message.subscription_id) == message.subscription_id &&
      message.first_index <= last_first_index_)
    return;
  last_first_index_ = message.first_index;
  queued_bytes_ += encoded_bytes;
  frames_.push_back({cause, message, runtime_.get_time(), encoded_bytes,
                     std::vector<Slot>(message.blocks.size()), message.blocks.size()});
}

void FrameAssembler::fill_slots(IncompleteFrame& frame) {
  const CompactFrame& message = frame.message;
  const Duration now = runtime_.get_time();
  const Duration request_time = frame.arrival_time + runtime_.options.heartbeat_interval / 4;
  // An origin can fill the queue with blocks that no frame names. Otherwise the pool is only slow, and a
  // second copy would add to its work.
  const bool is_overdue = now >= frame.arrival_time + 2 * runtime_.options.heartbeat_interval;
  for (size_t offset = 0; offset < frame.slots.size(); ++offset) {
    Slot& slot = frame.slots[offset];
    const BlockReference& reference = message.blocks[offset];
    if (slot.block) continue;
    slot.block = block_cache_.take_block(reference.digest, slot.is_requested);
    if (slot.block) {
      --frame.missing_count;
      if (slot.is_requested) frame_receiver_.observe_source_input(reference.size);
    } else if (now < request_time) {
      timer_.schedule_wakeup(runtime_, request_time);
    } else if (((is_overdue && block_cache_.has_unused_blocks(reference.origin)) ||
                block_cache_.get_unverified_time(reference.origin) > request_time) &&
               !std::exchange(slot.is_requested, true)) {
      runtime_.environment.increment_counter("block_requested");
      block_cache_.expect_reply(frame.cause.sender);
      const bool is_origin_silent =
          !backlog_monitor_.has_recently_lagged() &&
          now - block_cache_.get_last_use_time(reference.origin) > runtime_.options.election_timeout / 2;
      messenger_.send_message(frame.cause.sender, BlockRequest{message.subscription_id, message.first_index,
                                                               reference.digest, is_origin_silent});
    } else if (!slot.is_requested && &frame == &frames_.front()) {
      frame_receiver_.observe_local_delay();
    }
  }
}

void FrameAssembler::assemble_frame(const IncompleteFrame& frame) {
  const CompactFrame& message = frame.message;
  KnownBlocks known{message.blocks};
  std::vector<ByteView> blocks;
  for (const Slot& slot : frame.slots) {
    blocks.push_back(slot.block->compressed.get_view());
    known.batches.emplace_back(slot.block, &slot.block->batches);
  }
  SharedFrame parsed = expand_compact_frame(message, blocks);
  runtime_.record_stage("block_wait", frame.arrival_time);
  frame_receiver_.enqueue_frame(frame.cause, std::move(parsed), std::move(known));
}

// After a lost request the subscription stalls, and the next one gets whole frames.
void FrameAssembler::make_progress() {
  const auto is_current = [this](const IncompleteFrame& frame) {
    return frame_receiver_.is_current(frame.cause, frame.message.subscription_id);
  };
  for (size_t offset = 0; offset < std::min(frames_.size(), max_active_frame_count); ++offset) {
    if (frames_[offset].missing_count > 0 && is_current(frames_[offset])) fill_slots(frames_[offset]);
  }
  for (; !frames_.empty() && (frames_.front().missing_count == 0 || !is_current(frames_.front()));
       frames_.pop_front()) {
    const IncompleteFrame& frame = frames_.front();
    queued_bytes_ -= frame.encoded_bytes;
    runtime_.request_progress();
    try {
      if (is_current(frame)) assemble_frame(frame);
    } catch (const Error& error) {
      messenger_.reject_message(frame.cause, CompactFrame::name, error);
    }
  }
  frame_receiver_.set_awaiting_blocks(!frames_.empty() && backlog_monitor_.is_lagging(runtime_.get_self()));
}

}  // namespace lemark
