#pragma once

#include "liveness/input_monitor.h"
#include "runtime/timeouts.h"

namespace lemark {

// Tells whether a count of bytes grows at the rate of the slowest link that the protocol tolerates.
class FlowMeter {
 public:
  // Call it in every tick.
  void record_total(uint64_t byte_count, Duration now, Duration election_timeout) {
    const bool has_progress = byte_count >= initial_byte_count_ + min_progress_bytes;
    if (has_progress) deadline_ = now + election_timeout * timeouts::slow_sender_duration;
    if (!has_progress && now - start_time_ <= election_timeout * timeouts::slow_sender_duration) return;
    initial_byte_count_ = byte_count;
    start_time_ = now;
  }
  bool is_flowing(Duration now) const { return now < deadline_; }

 private:
  uint64_t initial_byte_count_ = 0;
  Duration start_time_{};
  Duration deadline_{};
};

}  // namespace lemark
