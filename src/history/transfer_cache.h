#pragma once

#include <list>
#include <mutex>

#include "wire/frame.h"

namespace lemark {

// A transfer as its member signed it: batch->items[offset] has the payload.
struct StoredTransfer {
  SharedBatch batch;
  size_t offset = 0;
};

// A frame whose batches are decoded. Construction throws Error(invalid_argument) if they are malformed.
struct DecodedFrame {
  explicit DecodedFrame(SharedFrame source);

  SharedFrame frame;
  std::vector<StoredTransfer> transfers;  // Those with an entry, in the order of their entries.
  size_t byte_count = 0;                  // An estimate of the memory.
};
using SharedDecodedFrame = std::shared_ptr<const DecodedFrame>;

// The most recently used frames of a history, since a statement or a feed reads the transfers of a frame one
// at a time. Thread-safe.
class TransferCache {
 public:
  static constexpr size_t max_frame_count = 64;
  static constexpr size_t max_byte_count = size_t{32} << 20;

  // Returns the frame that holds entry `index`, or nullptr.
  SharedDecodedFrame find_frame(LogIndex index);
  // `frame` is committed and verified.
  SharedDecodedFrame add_frame(SharedFrame frame);

 private:
  std::mutex mutex_;
  std::list<SharedDecodedFrame> frames_;  // The most recently used first.
  size_t byte_count_ = 0;
};

}  // namespace lemark
