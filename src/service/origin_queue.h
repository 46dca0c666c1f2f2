#pragma once

#include "pipeline/fair_queue.h"
#include "service/open_batches.h"

namespace lemark {

// The batches that an origin has not sent yet. Members get equal shares of bytes, and so do the streams of
// one member, so that its file does not delay its urgent payments. One stream's batches stay in order.
class OriginQueue {
 public:
  using SharedOpenBatch = OpenBatches::SharedOpenBatch;

  bool empty() const { return turns_.empty(); }
  size_t get_byte_count() const { return turns_.get_byte_count(); }

  void push_batch(const SharedOpenBatch& open, uint8_t stream_number) {
    open->queue_number = stream_number;
    push_entry(open, stream_number, get_charged_bytes(*open->queued.batch));
  }
  // Keeps the later batches of a stream behind `open`, which another stream may have queued.
  void add_retry(const SharedOpenBatch& open, uint8_t stream_number) {
    if (Entry{open, stream_number}.is_blocked()) push_entry(open, stream_number, 0);
  }

  // Returns nullptr unless a member whose usage satisfies `is_eligible` has a batch. A member that has failed
  // it is skipped until resume_members, so the cost does not grow with the waiting members.
  SharedOpenBatch pop_batch(const auto& is_eligible) {
    const auto has_turn = [&](const MemberUsage* usage) { return is_eligible(*usage); };
    while (const auto usage = turns_.pop_value_and_suspend_keys(has_turn)) {
      // The oldest entry is never blocked.
      const Entry entry = streams_[*usage].pop_eligible_value(std::not_fn(&Entry::is_blocked)).value();
      if (std::exchange(entry.open->queue_number, std::nullopt)) return entry.open;
    }
    return nullptr;
  }
  void resume_members() { turns_.resume_keys(); }
  // Returns nullptr if the queue is empty.
  SharedOpenBatch pop_any_batch() {
    resume_members();
    return pop_batch([](const MemberUsage& /*usage*/) { return true; });
  }

 private:
  struct Entry {
    SharedOpenBatch open;
    uint8_t stream_number = 0;

    bool is_blocked() const { return open->queue_number && open->queue_number != stream_number; }
  };

  void push_entry(const SharedOpenBatch& open, uint8_t stream_number, size_t byte_count) {
    streams_[&open->usage].push_value(stream_number, byte_count, {open, stream_number});
    turns_.push_value(&open->usage, byte_count, &open->usage);
  }

  FairQueue<const MemberUsage*, const MemberUsage*> turns_;  // One per entry of streams_.
  std::unordered_map<const MemberUsage*, FairQueue<uint8_t, Entry>> streams_;
};

}  // namespace lemark
