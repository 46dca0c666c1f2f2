#include "tools/common/feed_reader.h"

namespace lemark {

FeedReader::FeedReader(Client& client, WatchQuery query) : client_(client), query_(std::move(query)) {}

TransferPage FeedReader::read_page() {
  if (!next_page_.valid()) request_page();
  Result<TransferPage> result = next_page_.get();
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  auto& page = std::get<TransferPage>(result);
  query_.cursor = page.next_cursor;
  if (!page.is_at_end) request_page();
  return std::move(page);
}

void FeedReader::request_page() {
  WatchQuery query = query_;
  // A page without a cursor returns at once, so that a retry cannot move its start.
  if (!query.cursor) query.wait = {};
  const auto promise = std::make_shared<std::promise<Result<TransferPage>>>();
  next_page_ = promise->get_future();
  client_.read_transfers_async(
      std::move(query), [promise](Result<TransferPage> result) { promise->set_value(std::move(result)); });
}

}  // namespace lemark
