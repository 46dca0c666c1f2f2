#pragma once

#include "api/requests.h"
#include "consensus/consensus.h"
#include "history_replication/history_queries.h"
#include "ledger/ledger.h"
#include "ledger/window_history.h"
#include "pipeline/frame_log.h"
#include "protocol/read_barrier.h"
#include "service/expiry.h"
#include "service/receipt_lookup.h"

namespace lemark {

// Answers balance and status queries. An answer that never changes needs no barrier. A reference alone names
// its latest use, which does change.
class Queries {
 public:
  Queries(const Ledger& ledger, const ExpiryGuard& expiry_guard, const Consensus& consensus,
          ReadBarrier& read_barrier, FrameLog& frame_log, HistoryQueries& history_queries,
          ReceiptLookup& receipt_lookup)
      : ledger_(ledger),
        expiry_guard_(expiry_guard),
        consensus_(consensus),
        read_barrier_(read_barrier),
        frame_log_(frame_log),
        history_queries_(history_queries),
        receipt_lookup_(receipt_lookup) {}

  void read_balance(BalanceQuery query, Callback<BalanceAnswer> callback);
  void read_status(StatusQuery query, Callback<StatusAnswer> callback);

 private:
  struct ReferenceRead;
  using SharedRead = std::shared_ptr<ReferenceRead>;

  // Returns nothing beyond a rate limit, and the client then reads receipts instead.
  std::optional<EarlierBalance> find_earlier_balance(const BalanceQuery& query);
  // True if a status that never changes may be answered without a barrier.
  bool can_answer_final_status(const StatusQuery& query) const;
  void read_entry_status(StatusQuery query, Callback<StatusAnswer> callback);

  // True if the time that `key` gives is before the duplicate window.
  bool precedes_window(const ReferenceKey& key) const;
  // Returns the use of `key` in the tables in memory, if no stored reference can override it.
  std::optional<LogIndex> find_recent_use(const ReferenceKey& key) const;
  // True if execution gives the reference a record only at its first entry.
  bool is_single_use(const ReferenceKey& key) const;
  // True if the permanent keys show that no entry has the reference.
  bool is_unused(const ReferenceRead& read) const;
  // True if `read` has no lookup in the current stored references, which a snapshot may have replaced.
  bool needs_lookup(const ReferenceRead& read) const;
  // Reads the disk on another thread, and then starts again at resolve_reference.
  void look_up_stored_reference(const SharedRead& read);
  void resolve_reference(const SharedRead& read);
  void resolve_latest_use(const SharedRead& read);
  void resolve_after_barrier(const SharedRead& read);
  void resolve_current_reference(const SharedRead& read);
  // Returns the ID of the use that the duplicate window retains, which may be uncommitted.
  Result<std::optional<EntryId>> find_retained_entry(const ReferenceRead& read) const;
  // Passes on the first use in `range` with which a transfer of the key's created_at conflicts.
  void find_conflicting_use(const SharedRead& read, TimeRange range,
                            std::function<void(std::optional<ReceiptRange>)> handle_result);
  // Passes read_last_pending_time to windows_, or fails `read`.
  void date_window_change(const SharedRead& read, LogIndex governance_index,
                          std::function<void()> continue_read);
  // These two answer `read` with a committed match, or call `handle_absence`.
  void find_committed_match(const SharedRead& read, std::optional<EntryId> retained_id,
                            std::function<void()> handle_absence);
  void search_history(const SharedRead& read, std::function<void()> handle_absence);
  void find_first_use(const SharedRead& read, std::optional<EntryId> retained_id);
  // A rejected duplicate counts as its original, if that has the same reference.
  void answer_with_original(const SharedRead& read, ReceiptRange duplicate, LogIndex original_index);

  // True for the ID of a resume checkpoint, which the first entry that its recovery discarded may have had.
  bool is_resume_id(EntryId id) const;
  void answer_entry_status(EntryId id, LogIndex commit_index, const StatusQuery& query,
                           const Callback<StatusAnswer>& callback);

  const Ledger& ledger_;
  const ExpiryGuard& expiry_guard_;
  const Consensus& consensus_;
  ReadBarrier& read_barrier_;
  FrameLog& frame_log_;
  HistoryQueries& history_queries_;
  ReceiptLookup& receipt_lookup_;
  WindowHistory windows_;
  LogIndex scan_repayment_index_ = 0;  // The commit index that covers the scans for earlier balances.
};

}  // namespace lemark
