#pragma once

// A member's feed: the committed entries that it submitted, and the settled transfers that credit it.

#include "api/requests.h"

namespace lemark {

constexpr uint32_t max_page_transfer_count = 2048;
// It bounds the time for which one page holds a history thread, and the size of the response.
constexpr size_t max_page_range_count = 512;
constexpr Duration max_watch_wait = std::chrono::seconds(1);

struct WatchQuery {
  std::string member;
  // The page starts after this ledger index. Without it, the page starts after the latest commit.
  std::optional<LogIndex> cursor = 0;
  // If set, the page ends at this ledger index at the latest. It must be above `cursor`.
  std::optional<LogIndex> last_index;
  // If set, an account of the member, which restricts the feed to its entries.
  std::string account;
  std::string currency;
  bool is_settled_only = false;  // Omits the entries that moved no money.
  uint32_t max_count = max_page_transfer_count;
  // How long the replica holds the query while it has no transfer, up to max_watch_wait.
  Duration wait{};
  LogIndex min_commit_index = 0;
  std::string caller_name;       // As in StatusQuery.
  bool includes_events = false;  // Adds the member's commands, and the opening events of its payments.
};

// Whether no commit after `commit_index` can change the page for `query`, which then needs no read barrier.
inline bool is_page_final(const WatchQuery& query, LogIndex commit_index) {
  return query.cursor && query.last_index && *query.last_index < commit_index;
}

// Holds every entry of the feed after the query's cursor and through next_cursor, in ledger order.
struct WatchAnswer {
  std::vector<ReceiptRange> ranges;
  LogIndex next_cursor = 0;
  LogIndex commit_index = 0;
};

// True for a settled transfer from another member to an account of `member`.
inline bool is_incoming_payment(std::string_view member, const Leaf& leaf) {
  if (!is_settled_transfer(leaf)) return false;
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  return get_account_owner(fields.creditor_account) == member && fields.member != member;
}

inline bool is_in_feed(const WatchQuery& query, const Leaf& leaf) {
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (transfer == nullptr || (query.is_settled_only && !is_settled_transfer(leaf))) return false;
  if (leaf.kind == EntryKind::event && !query.includes_events) return false;
  if (transfer->fields.member != query.member && !is_incoming_payment(query.member, leaf)) return false;
  return query.account.empty() || names_account(transfer->fields, query.account, query.currency);
}

}  // namespace lemark
