#pragma once

#include <future>

#include "client/client.h"

namespace lemark {

// Reads consecutive pages of a feed. A replica builds the next page while the caller processes the current
// one.
class FeedReader {
 public:
  // `client` must outlive the reader.
  FeedReader(Client& client, WatchQuery query);

  TransferPage read_page();

 private:
  void request_page();

  Client& client_;
  WatchQuery query_;
  std::future<Result<TransferPage>> next_page_;  // Invalid if no request is in flight.
};

}  // namespace lemark
