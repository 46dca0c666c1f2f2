#pragma once

#include <atomic>

#include "api/requests.h"
#include "consensus/consensus.h"
#include "history/history.h"
#include "history_replication/history_queries.h"
#include "ledger/ledger.h"
#include "pipeline/frame_log.h"
#include "protocol/answer_steps.h"
#include "protocol/protocol_log.h"
#include "protocol/read_barrier.h"
#include "runtime/runtime.h"
#include "service/recent_receipts.h"

namespace lemark {

// How a search of the history ended. An incomplete search has omitted a committed entry.
enum class Absence : uint8_t { none, incomplete, complete };

// Builds receipts for committed entries, from the frames in memory or from the history.
// A callback may run synchronously. Unreadable or edited data is Error(unavailable).
// `party` selects the queue in HistoryQueries.
class ReceiptLookup {
 public:
  ReceiptLookup(Runtime& runtime, const Ledger& ledger, const Consensus& consensus, AnswerSteps& answer_steps,
                ProtocolLog& log, ReadBarrier& read_barrier, FrameLog& frame_log,
                HistoryQueries& history_queries)
      : runtime_(runtime),
        ledger_(ledger),
        consensus_(consensus),
        answer_steps_(answer_steps),
        log_(log),
        read_barrier_(read_barrier),
        frame_log_(frame_log),
        history_queries_(history_queries) {}

  // Returns the receipts of the first entries of the range: at least one, and all of them unless the
  // range is old and spans segments. Requires first_index + max_count - 1 <= the commit index.
  void read_receipts(std::string_view party, LogIndex first_index, uint64_t max_count,
                     Callback<ReceiptRange> callback);
  // Returns nothing if the frames of `range` are not in memory, or the replica may not issue its receipts.
  std::optional<RecentReceipts> open_recent_receipts(IndexRange range);
  // Searches every committed entry, as History::find_reference does, unless the permanent keys exclude the
  // reference. Its job sets `absence` if it finishes without a match.
  void find_reference(std::string_view party, ReferenceSearch search,
                      Callback<std::optional<ReceiptRange>> callback,
                      std::shared_ptr<std::atomic<Absence>> absence = nullptr);
  // The same for times before the duplicate window. Without a match, it takes the confirm_absence step.
  void search_history(std::string_view party, ReferenceSearch search,
                      Callback<std::optional<ReceiptRange>> callback);
  // Waits for a read barrier first.
  void read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback);

 private:
  bool can_issue_receipts(LogIndex last_index) const;
  // Throws Error(unavailable) unless the replica may issue `receipts`.
  void require_committed(const ReceiptRange& receipts) const;
  std::optional<LeafList> copy_recent_leaves(IndexRange range) const;
  void answer_consistency(const ConsistencyQuery& query, const Callback<ConsistencyAnswer>& callback);

  Runtime& runtime_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  AnswerSteps& answer_steps_;
  ProtocolLog& log_;
  ReadBarrier& read_barrier_;
  FrameLog& frame_log_;
  HistoryQueries& history_queries_;
};

}  // namespace lemark
