#pragma once

#include <deque>

#include "common/types.h"

namespace lemark {

// Measures for how long a replica has known of an entry that it has not committed.
class CommitLag {
 public:
  // `known_index` is the highest index that is in the log or has a certificate.
  void record_sample(LogIndex known_index, LogIndex commit_index, Duration now) {
    while (!samples_.empty() && samples_.back().known_index > known_index) samples_.pop_back();
    if (samples_.empty() || (known_index > samples_.back().known_index && samples_.size() < max_sample_count))
      samples_.push_back({known_index, now});
    samples_.back().known_index = known_index;
    while (!samples_.empty() && samples_.front().known_index <= commit_index) samples_.pop_front();
  }

  Duration get_duration(Duration now) const { return samples_.empty() ? Duration{} : now - samples_[0].time; }

 private:
  static constexpr size_t max_sample_count = 4096;

  struct Sample {
    LogIndex known_index = 0;
    Duration time{};
  };

  std::deque<Sample> samples_;
};

}  // namespace lemark
