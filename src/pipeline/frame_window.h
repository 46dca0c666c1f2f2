#pragma once

#include <deque>

#include "common/types.h"

namespace lemark {

// What a source may have sent to one subscriber without an acknowledgement.
constexpr size_t max_window_bytes = size_t{12} << 20;
constexpr size_t max_window_frame_count = 4096;

// Flow control for one subscriber: the frames that it has not yet appended.
class FrameWindow {
 public:
  bool has_capacity() const {
    return byte_count_ < max_window_bytes && frames_.size() < max_window_frame_count;
  }

  void add_frame(LogIndex last_index, size_t byte_count) {
    frames_.push_back({last_index, byte_count});
    byte_count_ += byte_count;
  }

  void acknowledge_through(LogIndex index) {
    for (; !frames_.empty() && frames_.front().last_index <= index; frames_.pop_front()) {
      byte_count_ -= frames_.front().byte_count;
    }
  }

 private:
  struct SentFrame {
    LogIndex last_index;
    size_t byte_count;
  };

  std::deque<SentFrame> frames_;
  size_t byte_count_ = 0;
};

}  // namespace lemark
