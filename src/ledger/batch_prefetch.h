#pragma once

#include "ledger/prefetch.h"
#include "receipt/batch.h"

namespace lemark {

// Overlaps the cache misses of a pass over the fields of `batches`, which another core has parsed.
inline void prefetch_batches(std::span<const SharedBatch> batches) {
  for (const SharedBatch& batch : batches) prefetch_bytes(get_object_bytes(std::span(batch.get(), 1)));
  for (const SharedBatch& batch : batches) prefetch_bytes(get_object_bytes(batch->items));
  for (const SharedBatch& batch : batches) {
    prefetch_address(batch->member.data());
    for (const BatchItem& item : batch->items) {
      prefetch_address(item.fields.reference.data());
      prefetch_address(item.fields.creditor_account.data());
      prefetch_address(item.fields.currency.data());
    }
  }
}

}  // namespace lemark
