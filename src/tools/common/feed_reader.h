#pragma once

#include <deque>
#include <future>

#include "client/client.h"

namespace lemark {

// Reads consecutive pages of a feed. While it is behind, it splits the backlog into index ranges, which
// several replicas scan at once. On a slow link it reads one range at a time.
class FeedReader {
 public:
  // `client` must outlive the reader.
  FeedReader(Client& client, WatchQuery query) : client_(client), query_(std::move(query)) {}

  TransferPage read_page();

 private:
  struct PageResponse {
    Result<TransferPage> result;
    std::chrono::steady_clock::duration latency{};
  };
  struct PageRequest {
    std::optional<FeedCursor> cursor;
    std::optional<LogIndex> last_index;
    std::future<PageResponse> response;
  };

  PageRequest request_page(std::optional<FeedCursor> cursor, std::optional<LogIndex> last_index);
  void request_backlog(uint64_t entries_per_page);

  Client& client_;
  WatchQuery query_;          // Its cursor is the end of the requested ranges.
  CursorCodec cursor_codec_;  // Of the latest page.
  LogIndex backlog_end_index_ = 0;
  size_t request_count_limit_ = 1;
  std::deque<PageRequest> requests_;  // In ledger order. One without last_index is the only one.
};

}  // namespace lemark
