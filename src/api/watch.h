#pragma once

// A member's feed: the committed entries that it submitted, and the settled transfers that credit it.

#include <atomic>

#include "api/requests.h"

namespace lemark {

constexpr uint32_t max_page_transfer_count = 2048;
// It bounds the time for which one page holds a history thread, and the size of the response.
constexpr size_t max_page_range_count = 512;
constexpr Duration max_watch_wait = std::chrono::seconds(1);
// As the member of a query, which only an auditor may send, it selects the entries of every member.
constexpr std::string_view all_members = "*";
// Follows "cursor" in the refusal of one that a discarded recovery has issued.
constexpr std::string_view unknown_recovery_cursor_text =
    "follows a disaster recovery that the history lacks. If the history is current, the entries since that "
    "recovery are revoked: resume from the cursor of the last saved receipt that still verifies. If the "
    "cursor is from a recovery DRILL, nothing is revoked";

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
  std::string caller_name;        // As in StatusQuery.
  bool includes_events = false;   // Adds the member's commands, and the opening events of its payments.
  bool is_incoming_only = false;  // Omits the entries that the member submitted.
  bool includes_payloads = false;
  // Only for the client, with `wait`: replicas push the new entries. A pushed page is never `is_at_end`.
  bool is_following = false;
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
  std::vector<Bytes> payloads;  // None, or one per entry. One that is not in its entry's frame is empty.
};

// The entries of a feed after the previous update. The ranges of `page` share one certificate.
struct FeedUpdate {
  WatchAnswer page;
  std::vector<LogIndex> indexes;  // They replace the ranges for a subscriber with is_indexes_only.
};

struct FeedSubscriber {
  WatchQuery query;  // Only its filters and includes_payloads apply.
  bool is_indexes_only = false;
  Callback<FeedUpdate> callback;        // Runs on the replica thread, in order. An Error is the last call.
  std::atomic<bool> has_ended = false;  // Either side sets it.
};
using SharedFeedSubscriber = std::shared_ptr<FeedSubscriber>;

// True for a settled transfer from another member to an account of `member`.
inline bool is_incoming_payment(std::string_view member, const Leaf& leaf) {
  if (!is_settled_transfer(leaf)) return false;
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  const std::string_view creditor = get_account_owner(fields.creditor_account);
  return (creditor == member || member == all_members) && fields.member != creditor;
}

inline bool is_in_feed(const WatchQuery& query, const Leaf& leaf) {
  const auto* transfer = std::get_if<TransferBody>(&leaf.body);
  if (transfer == nullptr || (query.is_settled_only && !is_settled_transfer(leaf))) return false;
  if (leaf.kind == EntryKind::event && !query.includes_events) return false;
  const bool is_submitter = transfer->fields.member == query.member || query.member == all_members;
  if ((!is_submitter || query.is_incoming_only) && !is_incoming_payment(query.member, leaf)) return false;
  return query.account.empty() || names_account(transfer->fields, query.account, query.currency);
}

}  // namespace lemark
