#pragma once

#include "common/codec.h"
#include "receipt/batch.h"

namespace lemark {

// Batches with the same key have the same transfers and public key. A single transfer also keeps its key if
// it is signed again with another salt.
inline Digest compute_batch_key(const SignedBatch& batch) {
  if (batch.items.size() > 1) return batch.signature_commitment;
  Digest key = batch.items.front().transfer_digest;
  for (size_t index = 0; index < key.size(); ++index) key[index] ^= batch.public_key[index];
  return key;
}

struct BatchKeyHash {
  uint64_t odd_multiplier = 1;  // Secret, so that no member can fill one bucket.

  size_t operator()(const Digest& key) const {
    return ByteReader(key).read_value<uint64_t>() * odd_multiplier;
  }
};

}  // namespace lemark
