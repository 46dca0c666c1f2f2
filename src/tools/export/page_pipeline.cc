#include "tools/export/page_pipeline.h"

#include "client/feed_reader.h"

namespace lemark {
namespace {

constexpr size_t encoder_thread_count = 4;
constexpr size_t max_queued_page_bytes = size_t{64} << 20;

size_t estimate_page_bytes(const TransferPage& page) {
  constexpr size_t entry_bytes = 2048;  // With a receipt.
  size_t byte_count = (page.receipts.size() + 1) * entry_bytes;
  for (const Bytes& payload : page.payloads) byte_count += 2 * payload.size();
  return byte_count;
}

}  // namespace

PagePipeline::PagePipeline(Client& client, ExportContent content, const ConfigurationHistory& history,
                           FeedCursor cursor, std::optional<LogIndex> end_index)
    : client_(client),
      content_(std::move(content)),
      cursor_codec_(history),
      pool_(encoder_thread_count),
      reader_([this, cursor, end_index](const std::stop_token& stop_token) {
        try {
          read_pages(stop_token, cursor, end_index);
        } catch (const std::exception&) {
          const std::scoped_lock lock(mutex_);
          failure_ = std::current_exception();
          condition_.notify_all();
        }
      }) {}

void PagePipeline::read_pages(const std::stop_token& stop_token, FeedCursor cursor,
                              std::optional<LogIndex> end_index) {
  const WatchQuery query{.member = content_.member,
                         .cursor = cursor,
                         .wait = end_index ? Duration() : max_watch_wait,
                         .includes_events = true,
                         .includes_payloads = content_.includes_payloads,
                         .is_following = true};
  FeedReader feed(client_, query);
  SequenceChecker sequence_checker(query);
  while (!stop_token.stop_requested() && (!end_index || cursor_codec_.decode_cursor(cursor) < *end_index)) {
    Result<TransferPage> result = capture_error([&] { return feed.read_page(); });
    const auto history = client_.get_context().get_configurations();
    if (CursorCodec(*history) != cursor_codec_)
      throw_error(ErrorCode::unavailable, "the history file has a new disaster recovery");
    if (const auto* error = std::get_if<Error>(&result)) throw *error;
    auto& page = std::get<TransferPage>(result);
    for (const Receipt& receipt : page.receipts)
      sequence_checker.check_entry(receipt.get_leaf(), page.get_cursor(receipt));
    cursor = page.next_cursor;

    std::unique_lock lock(mutex_);
    if (!condition_.wait(lock, stop_token, [&] { return queued_bytes_ < max_queued_page_bytes; })) return;
    queued_bytes_ += estimate_page_bytes(page);
    pages_.push_back(run_on_pool(pool_, [this, history, page = std::move(page)] {
      return encode_page_rows(*history, content_, page);
    }));
    condition_.notify_all();
  }
}

std::vector<PageRows> PagePipeline::take_pages() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return !pages_.empty() || failure_; });
  if (pages_.empty()) std::rethrow_exception(failure_);
  std::deque<std::future<PageRows>> futures = std::exchange(pages_, {});
  queued_bytes_ = 0;
  condition_.notify_all();
  lock.unlock();
  std::vector<PageRows> pages(futures.size());
  std::ranges::transform(futures, pages.begin(), &std::future<PageRows>::get);
  return pages;
}

}  // namespace lemark
