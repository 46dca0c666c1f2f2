#pragma once

#include "replica/context.h"

namespace lemark {

// Answers balance and status queries. A final status needs no barrier, because it never changes.
class Queries {
 public:
  explicit Queries(ReplicaContext& context) : context_(context) {}

  void read_balance(BalanceQuery query, Callback<BalanceAnswer> callback);
  void read_status(StatusQuery query, Callback<StatusAnswer> callback);

 private:
  // True if a status that never changes may be answered without a barrier.
  bool can_answer_final_status(const StatusQuery& query) const;
  // True if the time that `key` gives is before the duplicate window.
  bool precedes_window(const ReferenceKey& key) const;
  // Returns the ID that the query names or that its retained reference has.
  Result<std::optional<EntryId>> find_entry(const StatusQuery& query, const BatchLookup& lookup) const;
  void read_recent_status(StatusQuery query, Callback<StatusAnswer> callback);
  void read_old_status(StatusQuery query, Callback<StatusAnswer> callback);
  void resolve_status(StatusQuery query, const BatchLookup& lookup, Callback<StatusAnswer> callback);
  void answer_entry_status(EntryId id, bool include_receipt, const Callback<StatusAnswer>& callback);
  void answer_from_history(const StatusQuery& query, const Callback<StatusAnswer>& callback);
  // Answers `callback`, unless history has no such transfer from before the duplicate window.
  void search_history(const StatusQuery& query, const Callback<StatusAnswer>& callback,
                      std::function<void()> handle_absence);

  ReplicaContext& context_;
};

}  // namespace lemark
