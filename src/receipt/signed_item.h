#pragma once

#include "receipt/batch.h"

namespace lemark {

// The transfer behind a leaf, with what its batch has signed. Both are null for any other leaf.
struct SignedItem {
  const SignedBatch* batch = nullptr;
  const BatchItem* item = nullptr;
  // The batches without an entry that have advanced their streams since the previous leaf.
  std::vector<const SignedBatch*> advancing_batches;
};

}  // namespace lemark
