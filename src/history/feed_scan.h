#pragma once

#include "history/history.h"

namespace lemark {

// One page of the entries of a member, or of one of its accounts.
struct FeedScan {
  std::string_view member;   // Empty for all members.
  std::string_view account;  // May be empty.
  std::string_view currency;
  IndexRange range;
  // Selects among the leaves of the blocks that the index names.
  std::function<bool(const Leaf&)> is_match;
  size_t max_match_count = 0;
  size_t max_range_count = 0;
  bool includes_payloads = false;
};

struct FeedPage {
  std::vector<ReceiptRange> ranges;  // They share one certificate.
  LogIndex last_index = 0;           // The page holds every match through this index.
  std::vector<Bytes> payloads;       // As in WatchAnswer.
};

// Advances by at least one entry. It bounds the leaves that it decodes and its reads of archives.
FeedPage scan_feed(const History& history, const FeedScan& scan);

}  // namespace lemark
