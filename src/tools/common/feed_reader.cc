#include "tools/common/feed_reader.h"

#include <algorithm>

namespace lemark {
namespace {

constexpr size_t max_request_count = 7;
// Concurrent pages share the link, so a slower page halves their number, and a faster one doubles it.
constexpr Duration max_page_latency = std::chrono::seconds(2);
// A page ends with its segment, unless it is empty.
constexpr uint64_t max_request_entry_count = 262'144;

// The number of ledger entries that would fill three quarters of a page, at the density of `page`.
uint64_t estimate_entries_per_page(const TransferPage& page, uint64_t scanned_count) {
  const auto range_count = std::ranges::count_if(page.receipts, [](const Receipt& receipt) {
    return receipt.get_index() == receipt.get_range().receipts.first_index;
  });
  const double fill_ratio = std::max({static_cast<double>(page.receipts.size()) / max_page_transfer_count,
                                      static_cast<double>(range_count) / max_page_range_count,
                                      static_cast<double>(scanned_count + 1) / max_request_entry_count});
  return std::max<uint64_t>(max_page_range_count,
                            static_cast<uint64_t>(0.75 * static_cast<double>(scanned_count) / fill_ratio));
}

}  // namespace

TransferPage FeedReader::read_page() {
  if (requests_.empty()) requests_.push_back(request_page(query_.cursor, std::nullopt));
  PageRequest request = std::move(requests_.front());
  requests_.pop_front();
  auto [result, latency] = request.response.get();
  if (const auto* error = std::get_if<Error>(&result)) {
    if (error->get_code() != ErrorCode::unavailable || requests_.empty()) throw *error;
    // The concurrent pages may have occupied the link, so this one is repeated alone.
    requests_.clear();
    request_count_limit_ = 1;
    query_.cursor = request.cursor;
    return read_page();
  }
  request_count_limit_ = std::clamp<size_t>(
      latency > max_page_latency ? request_count_limit_ / 2 : request_count_limit_ * 2, 1, max_request_count);
  auto& page = std::get<TransferPage>(result);
  const CursorCodec& codec = page.cursor_codec;
  const LogIndex end_index = codec.decode_cursor(page.next_cursor);
  if (std::exchange(cursor_codec_, codec) != codec) {
    // A disaster recovery may have discarded the end of the backlog.
    requests_.clear();
    request.last_index.reset();
  }
  if (!request.last_index) {
    query_.cursor = page.next_cursor;
    if (page.is_at_end || page.is_pushed) return std::move(page);
    backlog_end_index_ = client_.get_consistency_proof({}).certificate.checkpoint.id.index;
  } else if (end_index < *request.last_index) {
    requests_.push_front(request_page(page.next_cursor, request.last_index));
  }
  request_backlog(
      estimate_entries_per_page(page, end_index - codec.decode_cursor(request.cursor.value_or(0))));
  return std::move(page);
}

// The last part of the backlog is left to a request without last_index, since only that can reach the end.
void FeedReader::request_backlog(uint64_t entries_per_page) {
  FeedCursor& cursor = *query_.cursor;
  while (requests_.size() < request_count_limit_) {
    const LogIndex last_index = cursor_codec_.decode_cursor(cursor) + entries_per_page;
    if (last_index >= backlog_end_index_) break;
    requests_.push_back(request_page(cursor, last_index));
    cursor = cursor_codec_.encode_index(last_index);
  }
  if (requests_.empty()) requests_.push_back(request_page(cursor, std::nullopt));
}

FeedReader::PageRequest FeedReader::request_page(std::optional<FeedCursor> cursor,
                                                 std::optional<LogIndex> last_index) {
  WatchQuery query = query_;
  query.cursor = cursor;
  query.last_index = last_index;
  const auto promise = std::make_shared<std::promise<PageResponse>>();
  PageRequest request{cursor, last_index, promise->get_future()};
  client_.read_transfers_async(std::move(query), [promise, start_time = std::chrono::steady_clock::now()](
                                                     Result<TransferPage> result) {
    promise->set_value({std::move(result), std::chrono::steady_clock::now() - start_time});
  });
  return request;
}

}  // namespace lemark
