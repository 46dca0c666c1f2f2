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
  // Returns the ID that the query names or that its retained reference has.
  std::optional<EntryId> find_entry(const StatusQuery& query, const BatchLookup& lookup) const;
  void resolve_status(StatusQuery query, const BatchLookup& lookup, Callback<StatusAnswer> callback);
  void answer_entry_status(EntryId id, bool include_receipt, const Callback<StatusAnswer>& callback);
  void answer_from_history(const StatusQuery& query, const Callback<StatusAnswer>& callback);

  ReplicaContext& context_;
};

}  // namespace lemark
