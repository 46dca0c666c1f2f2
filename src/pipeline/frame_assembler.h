#pragma once

#include "pipeline/block_cache.h"
#include "pipeline/frame_receiver.h"

namespace lemark {

// Rebuilds whole frames from compact ones and the cached blocks, in order, and requests the missing blocks.
class FrameAssembler : public Component {
 public:
  FrameAssembler(Runtime& runtime, Messenger& messenger, const BacklogMonitor& backlog_monitor,
                 BlockCache& block_cache, FrameReceiver& frame_receiver)
      : Component(runtime),
        messenger_(messenger),
        backlog_monitor_(backlog_monitor),
        block_cache_(block_cache),
        frame_receiver_(frame_receiver) {}

  void handle_message(const Cause& cause, const CompactFrame& message);
  void make_progress() override;

 private:
  struct Slot {
    SharedBlock block;
    bool is_requested = false;
  };
  struct IncompleteFrame {
    Cause cause;
    CompactFrame message;
    Duration arrival_time{};
    size_t encoded_bytes = 0;
    std::vector<Slot> slots;  // Per block.
    size_t missing_count = 0;
  };

  void fill_slots(IncompleteFrame& frame);
  void assemble_frame(const IncompleteFrame& frame);

  Messenger& messenger_;
  const BacklogMonitor& backlog_monitor_;
  BlockCache& block_cache_;
  FrameReceiver& frame_receiver_;
  std::deque<IncompleteFrame> frames_;
  size_t queued_bytes_ = 0;
  // Of the last frame that was queued.
  uint64_t subscription_id_ = 0;
  LogIndex last_first_index_ = 0;
  WakeupTimer timer_;
};

}  // namespace lemark
