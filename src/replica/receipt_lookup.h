#pragma once

#include "replica/context.h"

namespace lemark {

// Builds receipts for committed entries, from memory or from the stored log.
// A callback may run synchronously. Unreadable or edited data is Error(unavailable).
class ReceiptLookup {
 public:
  explicit ReceiptLookup(ReplicaContext& context) : context_(context) {}

  // Requires first_index + count - 1 <= the commit index.
  void read_receipts(LogIndex first_index, uint64_t count, Callback<ReceiptRange> callback);
  // Finds the receipt of every committed entry with this member and reference, in ledger order.
  void search_history(const ReferenceKey& key, Callback<std::vector<ReceiptRange>> callback);

 private:
  ReceiptRange prove_leaves(LogIndex first_index, LeafList leaves);

  ReplicaContext& context_;
};

}  // namespace lemark
