#pragma once

#include "client/backoff.h"

namespace lemark {

// Bounds the retries of a transfer whose search is outdated. Any colliding payment can outdate a search, so
// the retries end only after both min_retry_count of them and `timeout` since the first.
class RetryLimit {
 public:
  bool try_add_retry(Duration timeout) {
    if (retry_count_++ == 0) deadline_ = Clock::now() + timeout;
    return retry_count_ <= min_retry_count || Clock::now() < deadline_;
  }

 private:
  static constexpr size_t min_retry_count = 9;

  size_t retry_count_ = 0;
  TimePoint deadline_;
};

}  // namespace lemark
