#include "service/member_reads.h"

namespace lemark {
namespace {

// Returns the parts of `segment` that may hold entries of the feed, in increasing order.
std::vector<IndexRange> find_candidate_ranges(SegmentReader& segment, const WatchQuery& query) {
  if (query.account.empty()) return {segment.get_range()};
  return segment.find_key_ranges(compute_account_key(query.account, query.currency));
}

// Appends the receipts of the feed's entries within `scope` to `ranges`. Returns the last index that the scan
// covers. Each range is read as soon as it ends, while its block is still the one that `segment` caches.
LogIndex read_feed_entries(SegmentReader& segment, const WatchQuery& query, IndexRange scope,
                           std::vector<ReceiptRange>& ranges) {
  std::optional<IndexRange> open_range;
  const auto close_range = [&] {
    if (open_range) ranges.push_back(segment.read_receipts(*std::exchange(open_range, std::nullopt)));
  };
  uint64_t scanned_count = 0;
  uint32_t match_count = 0;
  for (const IndexRange candidates : find_candidate_ranges(segment, query)) {
    if (open_range && open_range->last_index + 1 != candidates.first_index) close_range();
    const LogIndex last_index = std::min(scope.last_index, candidates.last_index);
    for (LogIndex index = std::max(scope.first_index, candidates.first_index); index <= last_index; ++index) {
      if (is_in_feed(query, parse_leaf(segment.read_leaf(index)))) {
        open_range = {open_range ? open_range->first_index : index, index};
        ++match_count;
      } else {
        close_range();
      }
      if (++scanned_count == max_page_scanned_entry_count || match_count == query.max_count ||
          ranges.size() >= max_page_range_count) {
        close_range();
        return index;
      }
    }
  }
  close_range();
  return scope.last_index;
}

// Scans from the query's cursor to at most `commit_index`, within one segment.
WatchAnswer scan_feed(const History& history, const WatchQuery& query, LogIndex commit_index) {
  const auto segment = history.open_segment(*query.cursor + 1);
  const IndexRange scope{*query.cursor + 1, std::min({commit_index, query.last_index.value_or(commit_index),
                                                      segment->get_range().last_index})};
  WatchAnswer answer{.commit_index = commit_index};
  answer.next_cursor = read_feed_entries(*segment, query, scope, answer.ranges);
  return answer;
}

}  // namespace

// The barrier makes an isolated replica fail the query, so that its client moves to another one.
void MemberReads::read_feed(WatchQuery query, Callback<WatchAnswer> callback) {
  const LogIndex min_commit_index = query.min_commit_index;
  const Duration deadline = runtime_.get_time() + query.wait;
  read_barrier_.wait_for_barrier(
      min_commit_index, [this, watch = Watch{std::move(query), deadline, std::move(callback)}](
                            const std::optional<Error>& error) mutable {
        if (error) return watch.callback(*error);
        const LogIndex commit_index = consensus_.get_commit_id().index;
        watch.query.cursor = watch.query.cursor.value_or(commit_index);
        if (*watch.query.cursor > commit_index) {
          return watch.callback(Error(ErrorCode::invalid_argument,
                                      fmt::format("cursor {} is beyond the ledger's commit index {}",
                                                  *watch.query.cursor, commit_index)));
        }
        advance_watch(std::move(watch));
      });
}

void MemberReads::read_signed_transfer(SignedTransferQuery query, Callback<SignedTransferAnswer> callback) {
  read_barrier_.wait_for_barrier(
      query.min_commit_index,
      [this, index = query.index, callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        const LogIndex commit_index = consensus_.get_commit_id().index;
        if (index == 0 || index > commit_index) {
          return callback(
              Error(ErrorCode::not_found, fmt::format("no transfer has committed at index {}", index)));
        }
        const auto read_transfer = [index, commit_index](const History& history) {
          const auto [batch, offset] = history.read_transfer(index);
          return SignedTransferAnswer{history.read_receipts(index, 1), to_bytes(batch->items[offset].payload),
                                      build_authorization(*batch, offset), commit_index};
        };
        history_queries_.run_query<SignedTransferAnswer>(HistoryQueries::unnamed_party, index, read_transfer,
                                                         callback);
      });
}

void MemberReads::handle_tick() {
  for (Watch& watch : std::exchange(waiting_watches_, {})) advance_watch(std::move(watch));
}

void MemberReads::advance_watch(Watch watch) {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (*watch.query.cursor >= commit_index) {
    const LogIndex cursor = *watch.query.cursor;
    return finish_scan(std::move(watch), {.next_cursor = cursor, .commit_index = cursor});
  }
  // A member's feed does not wait behind its lookups of old references.
  history_queries_.run_query<WatchAnswer>(
      "feed of " + watch.query.member, commit_index,
      [query = watch.query, commit_index](const History& history) {
        return scan_feed(history, query, commit_index);
      },
      [this, watch](Result<WatchAnswer> result) {
        if (const auto* error = std::get_if<Error>(&result)) return watch.callback(*error);
        finish_scan(watch, std::get<WatchAnswer>(std::move(result)));
      });
}

void MemberReads::finish_scan(Watch watch, WatchAnswer answer) {
  if (answer.ranges.empty() && !watch.query.last_index && answer.next_cursor == answer.commit_index &&
      runtime_.get_time() < watch.deadline) {
    watch.query.cursor = answer.next_cursor;
    waiting_watches_.push_back(std::move(watch));
    return;
  }
  watch.callback(std::move(answer));
}

}  // namespace lemark
