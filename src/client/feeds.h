#pragma once

#include "client/feed_subscription.h"
#include "client/reader.h"

namespace lemark {

// Gets the pages of feeds from a subscription or from Watch calls, and completes their payloads.
class Feeds {
 public:
  Feeds(Connections& connections, Reader& reader) : connections_(connections), reader_(reader) {}

  // Thread-safe.
  void read_transfers(WatchQuery query, Callback<TransferPage> callback);
  // Only on the executor's thread, after the connections are closed.
  void close_streams();

 private:
  struct PayloadFetch;

  void follow_feed(WatchQuery query, Callback<TransferPage> callback);
  void fetch_payloads(const std::shared_ptr<PayloadFetch>& fetch);

  Connections& connections_;
  Reader& reader_;
  std::map<std::string, std::shared_ptr<FeedSubscription>> subscriptions_;  // By their encoded filters.
};

}  // namespace lemark
