#pragma once

#include <map>

#include "api/watch.h"
#include "history/payload_index.h"
#include "service/recent_receipts.h"

namespace lemark {

struct RoutedUpdate {
  SharedFeedSubscriber subscriber;
  Result<FeedUpdate> update;
};

// The subscribers by member, so that an entry is parsed once, and meets only those of its two parties.
// Immutable, so any thread may use it.
class FeedRoutes {
 public:
  explicit FeedRoutes(std::vector<SharedFeedSubscriber> subscribers);

  bool needs_payloads() const { return needs_payloads_; }
  // Returns one update for each subscriber with an entry in `frames`, which end at `commit_index`.
  std::vector<RoutedUpdate> route_entries(std::span<const std::shared_ptr<const LeafList>> frames,
                                          LogIndex commit_index, const PayloadIndex& payloads,
                                          RecentReceipts& receipts) const;

 private:
  const std::vector<SharedFeedSubscriber> subscribers_;
  std::multimap<std::string_view, size_t> offsets_;  // In subscribers_, by member.
  bool needs_payloads_ = false;
};

}  // namespace lemark
