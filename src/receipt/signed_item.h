#pragma once

#include "receipt/batch.h"

namespace lemark {

// The transfer behind a leaf, with what its batch has signed. Both are null for any other leaf.
struct SignedItem {
  const SignedBatch* batch = nullptr;
  const BatchItem* item = nullptr;
};

}  // namespace lemark
