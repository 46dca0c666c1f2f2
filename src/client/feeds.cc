#include "client/feeds.h"

#include "api/lost_entries.h"
#include "client/feed_payload.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

constexpr size_t max_payload_read_count = 32;

// The leaf at `index` does not name its opening event. So a loss needs both the same `error` from two
// replicas, which Reader ensures, and an earlier lost range that governors have signed.
bool is_payload_lost(const ConfigurationHistory& history, LogIndex index, const Error& error) {
  const auto has_earlier_lost_range = [index](const Recovery& recovery) {
    return !recovery.lost_ranges.empty() && recovery.lost_ranges.front().first_index <= index;
  };
  return is_lost_entries_error(error) &&
         std::ranges::any_of(list_recoveries(history), has_earlier_lost_range);
}

}  // namespace

// Reads the payloads that a page lacks, one GetSignedTransfer call each.
struct Feeds::PayloadFetch {
  TransferPage page;
  Callback<TransferPage> callback;  // Empty once it has run.
  size_t next_offset = 0;
  size_t open_read_count = 0;
};

void Feeds::read_transfers(WatchQuery query, Callback<TransferPage> callback) {
  if (query.includes_payloads) {
    callback = [this, callback = std::move(callback)](Result<TransferPage> result) mutable {
      auto* page = std::get_if<TransferPage>(&result);
      if (page == nullptr) return callback(std::move(result));
      fetch_payloads(std::make_shared<PayloadFetch>(PayloadFetch{std::move(*page), std::move(callback)}));
    };
  }
  query.wait = std::min({query.wait, max_watch_wait, connections_.get_options().timeout / 2});
  if (!query.is_following || !query.cursor || query.last_index || query.wait <= Duration::zero())
    return reader_.read_transfers(std::move(query), std::move(callback));
  connections_.get_context().reload_configurations();
  connections_.get_executor().post_task(
      [this, query = std::move(query), callback = std::move(callback)]() mutable {
        follow_feed(std::move(query), std::move(callback));
      });
}

void Feeds::follow_feed(WatchQuery query, Callback<TransferPage> callback) {
  WatchQuery feed = query;
  feed.cursor = feed.min_commit_index = feed.max_count = 0;
  feed.wait = {};
  const std::string key = to_proto(feed).SerializeAsString();
  if (!subscriptions_.contains(key)) {
    std::erase_if(subscriptions_, [](const auto& entry) { return entry.second->is_idle(); });
    subscriptions_[key] = std::make_shared<FeedSubscription>(
        connections_, std::move(feed), std::bind_front(&Reader::read_transfers, &reader_));
  }
  subscriptions_.at(key)->add_request(std::move(query), std::move(callback));
}

void Feeds::fetch_payloads(const std::shared_ptr<PayloadFetch>& fetch) {
  const TransferPage& page = fetch->page;
  while (fetch->callback && fetch->next_offset < page.receipts.size() &&
         fetch->open_read_count < max_payload_read_count) {
    const size_t offset = fetch->next_offset++;
    if (find_payload(page, offset)) continue;
    ++fetch->open_read_count;
    const auto add_payload = [this, fetch, offset](Result<SignedTransfer> result) {
      if (!fetch->callback) return;
      const Receipt& receipt = fetch->page.receipts[offset];
      if (const auto* error = std::get_if<Error>(&result)) {
        if (!is_payload_lost(*connections_.get_context().get_configurations(), receipt.get_index(), *error))
          return std::exchange(fetch->callback, nullptr)(*error);
      } else if (Bytes& payload = std::get<SignedTransfer>(result).payload; is_payload_of(receipt, payload)) {
        fetch->page.payloads[offset] = std::move(payload);
      } else {
        return std::exchange(fetch->callback, nullptr)(
            Error(ErrorCode::unavailable, "a disaster recovery has revoked an entry of the page"));
      }
      --fetch->open_read_count;
      fetch_payloads(fetch);
    };
    reader_.read_signed_transfer(page.receipts[offset].get_index(), /*confirms_condition=*/false,
                                 add_payload);
  }
  if (fetch->callback && fetch->open_read_count == 0)
    std::exchange(fetch->callback, nullptr)(std::move(fetch->page));
}

void Feeds::close_streams() {
  for (const auto& [key, subscription] : subscriptions_) subscription->close_streams();
}

}  // namespace lemark
