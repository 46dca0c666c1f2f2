#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "audit/worker_pool.h"
#include "client/client.h"
#include "tools/export/page_rows.h"

namespace lemark {

// Reads, verifies and encodes a feed on other threads, while the caller waits for the database. It holds a
// bounded number of pages.
class PagePipeline {
 public:
  // Reads the feed of `content` after `cursor`, and with `end_index`, stops once it has passed that entry.
  // It fails with Error(unavailable) at a page that is of another epoch than `history`.
  PagePipeline(Client& client, ExportContent content, const ConfigurationHistory& history, FeedCursor cursor,
               std::optional<LogIndex> end_index);

  // Waits for a page, and returns all that have been read, in order. Throws the Error of the feed once the
  // pages before it are taken.
  std::vector<PageRows> take_pages();

 private:
  void read_pages(const std::stop_token& stop_token, FeedCursor cursor, std::optional<LogIndex> end_index);

  Client& client_;
  const ExportContent content_;
  const CursorCodec cursor_codec_;
  WorkerPool pool_;

  std::mutex mutex_;  // Guards the next three.
  std::deque<std::future<PageRows>> pages_;
  size_t queued_bytes_ = 0;  // An estimate.
  std::exception_ptr failure_;
  std::condition_variable_any condition_;
  std::jthread reader_;
};

}  // namespace lemark
