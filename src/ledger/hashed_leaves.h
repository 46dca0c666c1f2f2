#pragma once

#include "ledger/entry_payments.h"
#include "receipt/merkle.h"
#include "wire/frame.h"

namespace lemark {

struct HashedLeaves {
  LeafList leaves;
  HashedRange nodes;
  std::vector<EntryPayment>
      payments;  // No leaf has them, and history would have to decompress the batches again.
};
using SharedHashedLeaves = std::shared_ptr<const HashedLeaves>;

// Encodes and hashes the leaves that the stated results of `frame` give. Thread-safe.
// Returns nullptr if those results are malformed, or disagree with `batches` or the header.
SharedHashedLeaves hash_stated_leaves(const FrameContent& frame, std::span<const SharedBatch> batches);

}  // namespace lemark
