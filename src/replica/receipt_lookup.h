#pragma once

#include "history/history.h"
#include "replica/context.h"

namespace lemark {

// Builds receipts for committed entries, from the frames in memory or from the history.
// A callback may run synchronously. Unreadable or edited data is Error(unavailable).
class ReceiptLookup {
 public:
  explicit ReceiptLookup(ReplicaContext& context) : context_(context) {}

  // Returns the receipts of the first entries of the range: at least one, and all of them unless the
  // range is old and spans segments. Requires first_index + max_count - 1 <= the commit index.
  void read_receipts(LogIndex first_index, uint64_t max_count, Callback<ReceiptRange> callback);
  // Searches every committed entry, as History::find_reference does.
  void find_reference(ReferenceSearch search, Callback<std::optional<ReceiptRange>> callback);
  // The same for times before the duplicate window. Without a match, it takes the confirm_absence step.
  void search_history(ReferenceSearch search, Callback<std::optional<ReceiptRange>> callback);
  // Waits for a read barrier first.
  void read_consistency(const ConsistencyQuery& query, Callback<ConsistencyAnswer> callback);
  // Takes the issue_receipts step. Throws Error(unavailable) if the replica may not.
  void record_receipts(const ReceiptRange& receipts);
  // Takes the answer_expired step. Call it from the callback of the search that found nothing.
  void record_expiry(std::string_view member, std::string_view reference, Timestamp created_at);

 private:
  std::optional<LeafList> copy_recent_leaves(IndexRange range) const;
  void answer_consistency(const ConsistencyQuery& query, const Callback<ConsistencyAnswer>& callback);

  ReplicaContext& context_;
};

}  // namespace lemark
