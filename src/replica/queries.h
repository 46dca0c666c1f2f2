#pragma once

#include "replica/context.h"

namespace lemark {

// Answers balance and status queries. An answer that never changes needs no barrier. A reference alone names
// its latest use, which does change.
class Queries {
 public:
  explicit Queries(ReplicaContext& context) : context_(context) {}

  void read_balance(BalanceQuery query, Callback<BalanceAnswer> callback);
  void read_status(StatusQuery query, Callback<StatusAnswer> callback);

 private:
  struct ReferenceRead;
  using SharedRead = std::shared_ptr<ReferenceRead>;

  // True if a status that never changes may be answered without a barrier.
  bool can_answer_final_status(const StatusQuery& query) const;
  void read_entry_status(StatusQuery query, Callback<StatusAnswer> callback);

  // True if the time that `key` gives is before the duplicate window.
  bool precedes_window(const ReferenceKey& key) const;
  // True if `read` has no lookup in the current stored references, which a snapshot may have replaced.
  bool needs_lookup(const ReferenceRead& read) const;
  // Reads the disk on another thread, and then starts again at resolve_reference.
  void look_up_stored_reference(const SharedRead& read);
  void resolve_reference(const SharedRead& read);
  void resolve_after_barrier(const SharedRead& read);
  void resolve_current_reference(const SharedRead& read);
  // Returns the ID of the use that the duplicate window retains, which may be uncommitted.
  Result<std::optional<EntryId>> find_retained_entry(const ReferenceRead& read) const;
  // Passes on the first use from `min_created_at` on with which a transfer of the key's created_at conflicts.
  void find_conflicting_use(const SharedRead& read, Timestamp min_created_at,
                            std::function<void(std::optional<ReceiptRange>)> handle_result);
  // These two answer `read` with a committed match, or call `handle_absence`.
  void find_committed_match(const SharedRead& read, std::optional<EntryId> retained_id,
                            std::function<void()> handle_absence);
  void search_history(const SharedRead& read, std::function<void()> handle_absence);

  void answer_entry_status(EntryId id, LogIndex commit_index, bool include_receipt,
                           const Callback<StatusAnswer>& callback);

  ReplicaContext& context_;
};

}  // namespace lemark
