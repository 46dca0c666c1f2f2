#include "tools/bench/feed_monitor.h"

namespace lemark {

FeedMonitor::FeedMonitor(const BenchOptions& options, MemberPool& members, Measurements& measurements)
    : measurements_(measurements),
      open_feeds_(std::make_shared<std::latch>(options.follows_feeds ? members.get_member_count() : 0)) {
  if (!options.follows_feeds) return;
  std::vector<FeedCursor> cursors;
  for (size_t index = 0; index < members.get_member_count(); ++index) {
    Client& client = members.get_follower(index);
    cursors.push_back(
        client.read_transfers({.member = client.get_name(), .cursor = std::nullopt}).next_cursor);
  }
  for (size_t index = 0; index < cursors.size(); ++index)
    read_page(members.get_follower(index), cursors[index]);
}

void FeedMonitor::finish_feeds() {
  is_finishing_ = true;
  open_feeds_->wait();
}

void FeedMonitor::read_page(Client& client, FeedCursor cursor) {
  const bool is_last = is_finishing_;
  const WatchQuery query{.member = client.get_name(),
                         .cursor = cursor,
                         .wait = is_last ? Duration() : max_watch_wait,
                         .is_incoming_only = true,
                         .includes_payloads = true,
                         .is_following = true};
  client.read_transfers_async(
      query, [this, &client, is_last, open_feeds = open_feeds_](const Result<TransferPage>& result) {
        if (const auto* error = std::get_if<Error>(&result)) {
          measurements_.missed_reads.add_failure(
              fmt::format("the feed of {}: {}", client.get_name(), error->what()));
          return open_feeds->count_down();
        }
        const auto& page = std::get<TransferPage>(result);
        const Duration now(get_current_timestamp());
        for (const Receipt& receipt : page.receipts) {
          const Duration send_time(receipt.get_transfer().fields.created_at);
          measurements_.feed_latencies.add_sample(std::max(now - send_time, Duration::zero()));
        }
        is_last&& page.is_at_end ? open_feeds->count_down() : read_page(client, page.next_cursor);
      });
}

}  // namespace lemark
