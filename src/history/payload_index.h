#pragma once

#include <map>

#include "receipt/leaf.h"

namespace lemark {

// Finds the payloads of entries in the batches of their frames. The key is the digest, so a result is never
// that of another transfer.
class PayloadIndex {
 public:
  void add_batches(std::span<const SharedBatch> batches) {
    for (const SharedBatch& batch : batches) {
      for (const BatchItem& item : batch->items) payloads_.emplace(item.fields.payload_digest, item.payload);
      batches_.push_back(batch);
    }
  }
  // Requires a leaf with a TransferBody. The result is empty if no added batch has its payload.
  ByteView find_payload(const Leaf& leaf) const {
    const auto entry = payloads_.find(std::get<TransferBody>(leaf.body).fields.payload_digest);
    return entry == payloads_.end() ? ByteView() : entry->second;
  }

 private:
  std::vector<SharedBatch> batches_;
  std::map<Digest, ByteView> payloads_;
};

}  // namespace lemark
