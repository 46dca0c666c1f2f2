#pragma once

#include <latch>

#include "tools/bench/measurements.h"
#include "tools/bench/member_pool.h"

namespace lemark {

// Follows the incoming payments of every member of the pool, if the options ask for it. A payment's
// created_at is the time of its scheduled send, so its payer may be in another process.
class FeedMonitor {
 public:
  FeedMonitor(const BenchOptions& options, MemberPool& members, Measurements& measurements);
  ~FeedMonitor() { finish_feeds(); }
  FeedMonitor(const FeedMonitor&) = delete;
  FeedMonitor& operator=(const FeedMonitor&) = delete;

  // Returns once each feed has delivered every committed payment, or has failed.
  void finish_feeds();

 private:
  void read_page(Client& client, FeedCursor cursor);

  Measurements& measurements_;
  std::atomic<bool> is_finishing_ = false;
  // Shared with the callbacks, since the last one still uses it when finish_feeds returns.
  const std::shared_ptr<std::latch> open_feeds_;
};

}  // namespace lemark
