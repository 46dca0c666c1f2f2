#include "pipeline/frame_assembler.h"

#include "common/codec.h"
#include "replication/send_window.h"

namespace lemark {
namespace {

// Only the first frames look for their blocks, which bounds the cost of each event.
constexpr size_t max_active_frame_count = 32;

// Returns the size of the whole frame.
size_t validate_layout(const CompactFrame& message) {
  uint64_t encoded_bytes = message.tail.size();
  uint64_t end_offset = 0;
  for (const BlockReference& block : message.blocks) {
    if (block.offset < end_offset || block.size < sizeof block || block.origin >= max_replica_count)
      throw_error(ErrorCode::invalid_argument, "the block at offset {} is malformed", block.offset);
    end_offset = uint64_t{block.offset} + block.size;
    encoded_bytes += block.size;
  }
  if (encoded_bytes > max_frame_bytes || message.batches_offset + end_offset > encoded_bytes)
    throw_error(ErrorCode::invalid_argument, "the blocks end at offset {} in a frame of {} bytes", end_offset,
                encoded_bytes);
  return encoded_bytes;
}

}  // namespace

void FrameAssembler::handle_message(const Cause& cause, const CompactFrame& message) {
  if (!frame_receiver_.is_current(cause, message.subscription_id))
    return frame_receiver_.observe_stale_frame(cause.sender);
  const size_t encoded_bytes = validate_layout(message);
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
  const Duration request_time = frame.arrival_time + runtime_.options.heartbeat_interval / 10;
  // An origin can keep other blocks unverified for long.
  const bool is_overdue = now >= frame.arrival_time + 2 * runtime_.options.heartbeat_interval;
  for (size_t offset = 0; offset < frame.slots.size(); ++offset) {
    Slot& slot = frame.slots[offset];
    const BlockReference& reference = message.blocks[offset];
    if (slot.block) continue;
    slot.block = block_cache_.take_block(reference.digest);
    if (slot.block) {
      --frame.missing_count;
    } else if (now < request_time) {
      timer_.schedule_wakeup(runtime_, request_time);
    } else if ((is_overdue || block_cache_.get_unverified_time(reference.origin) > request_time) &&
               !std::exchange(slot.is_requested, true)) {
      runtime_.environment.increment_counter("block_requested");
      block_cache_.expect_reply(frame.cause.sender);
      const bool is_origin_silent =
          now - block_cache_.get_last_use_time(reference.origin) > runtime_.options.election_timeout / 2;
      messenger_.send_message(frame.cause.sender, BlockRequest{message.subscription_id, message.first_index,
                                                               reference.digest, is_origin_silent});
    }
  }
}

void FrameAssembler::assemble_frame(const IncompleteFrame& frame) {
  const CompactFrame& message = frame.message;
  KnownBlocks known{message.blocks};
  Bytes encoded;
  encoded.reserve(frame.encoded_bytes);
  ByteView rest = message.tail.get_view();
  for (size_t offset = 0; offset < frame.slots.size(); ++offset) {
    const SharedBlock& block = frame.slots[offset].block;
    if (block->compressed.size() != message.blocks[offset].size)
      throw_error(ErrorCode::invalid_argument, "block {} has {} bytes, expected {}", offset,
                  block->compressed.size(), message.blocks[offset].size);
    const size_t gap_bytes = message.batches_offset + message.blocks[offset].offset - encoded.size();
    ByteWriter(encoded).write_raw(rest.first(gap_bytes));
    rest = rest.subspan(gap_bytes);
    ByteWriter(encoded).write_raw(block->compressed.get_view());
    known.batches.emplace_back(block, &block->batches);
  }
  ByteWriter(encoded).write_raw(rest);
  SharedFrame parsed = parse_frame(SharedBytes(std::move(encoded)));
  if (parsed->batches.data() != parsed->encoded.data() + message.batches_offset ||
      (!message.blocks.empty() &&
       message.blocks.back().offset + message.blocks.back().size > parsed->batches.size())) {
    throw_error(ErrorCode::invalid_argument, "the blocks are not within the frame's batches");
  }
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
}

}  // namespace lemark
