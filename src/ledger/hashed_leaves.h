#pragma once

#include "receipt/merkle.h"
#include "wire/frame.h"

namespace lemark {

struct HashedLeaves {
  LeafList leaves;
  HashedRange nodes;
};
using SharedHashedLeaves = std::shared_ptr<const HashedLeaves>;

// Encodes and hashes the leaves that the stated results of `frame` give. Thread-safe.
// Returns nullptr if those results are malformed, or disagree with `batches` or the header.
SharedHashedLeaves hash_stated_leaves(const FrameContent& frame, std::span<const SharedBatch> batches);

}  // namespace lemark
