#include "service/feed_routes.h"

namespace lemark {
namespace {

// A subscriber reads a larger commit in pages.
constexpr size_t max_update_bytes = size_t{4} << 20;
// An entry's leaf, with a range proof of its own.
constexpr size_t max_entry_overhead_bytes = 2048;

struct RoutedEntries {
  FeedUpdate update;
  size_t byte_count = 0;
};

void replace_indexes_by_ranges(FeedUpdate& update, RecentReceipts& receipts) {
  const std::vector<LogIndex> indexes = std::exchange(update.indexes, {});
  for (size_t begin = 0, end = 1; begin < indexes.size(); ++end) {
    if (end < indexes.size() && indexes[end] == indexes[end - 1] + 1) continue;
    update.page.ranges.push_back(receipts.build_range(indexes[begin], end - begin));
    begin = end;
  }
}

}  // namespace

FeedRoutes::FeedRoutes(std::vector<SharedFeedSubscriber> subscribers) : subscribers_(std::move(subscribers)) {
  for (size_t offset = 0; offset < subscribers_.size(); ++offset) {
    const FeedSubscriber& subscriber = *subscribers_[offset];
    offsets_.emplace(subscriber.query.member, offset);
    needs_payloads_ |= subscriber.query.includes_payloads && !subscriber.is_indexes_only;
  }
}

std::vector<RoutedUpdate> FeedRoutes::route_entries(std::span<const std::shared_ptr<const LeafList>> frames,
                                                    LogIndex commit_index, const PayloadIndex& payloads,
                                                    RecentReceipts& receipts) const {
  std::map<size_t, RoutedEntries> routed;  // By offset in subscribers_.
  const auto add_entry = [&](const auto& offsets, const Leaf& leaf) {
    for (auto route = offsets.first; route != offsets.second; ++route) {
      const size_t offset = route->second;
      const FeedSubscriber& subscriber = *subscribers_[offset];
      if (!is_in_feed(subscriber.query, leaf)) continue;
      auto& [update, byte_count] = routed[offset];
      if (byte_count > max_update_bytes) continue;
      update.indexes.push_back(leaf.id.index);
      if (subscriber.is_indexes_only) continue;
      byte_count += max_entry_overhead_bytes;
      if (!subscriber.query.includes_payloads) continue;
      byte_count += update.page.payloads.emplace_back(to_bytes(payloads.find_payload(leaf))).size();
    }
  };
  const auto auditors = offsets_.equal_range(all_members);
  for (const auto& leaves : frames) {
    for (size_t offset = 0; offset < leaves->size(); ++offset) {
      const Leaf leaf = parse_leaf(leaves->get_leaf(offset));
      const auto* transfer = std::get_if<TransferBody>(&leaf.body);
      if (transfer == nullptr) continue;
      add_entry(auditors, leaf);
      add_entry(offsets_.equal_range(transfer->fields.member), leaf);
      const std::string_view creditor = get_account_owner(transfer->fields.creditor_account);
      if (creditor != transfer->fields.member && creditor != all_members)
        add_entry(offsets_.equal_range(creditor), leaf);
    }
  }
  std::vector<RoutedUpdate> updates;
  for (auto& [offset, entries] : routed) {
    const SharedFeedSubscriber& subscriber = subscribers_[offset];
    if (entries.byte_count > max_update_bytes) {
      updates.push_back(
          {subscriber, Error(ErrorCode::overloaded, "the commit is too large for one response")});
      continue;
    }
    FeedUpdate& update = entries.update;
    update.page.next_cursor = update.page.commit_index = commit_index;
    if (!subscriber->is_indexes_only) replace_indexes_by_ranges(update, receipts);
    updates.push_back({subscriber, std::move(update)});
  }
  return updates;
}

}  // namespace lemark
