#pragma once

#include <atomic>
#include <mutex>

#include "receipt/batch_signatures.h"

namespace lemark {

// Remembers recent valid batch signatures, so that a retry is not verified again. It says nothing about
// whether a key is authorised. Thread-safe.
class SignatureCache {
 public:
  explicit SignatureCache(std::string origin) : origin_(std::move(origin)) {}

  // As find_batch_signature_errors.
  std::vector<std::optional<Error>> find_signature_errors(std::span<const SharedBatch> batches);
  uint64_t get_hit_count() const { return hit_count_; }

 private:
  Digest& get_slot(const SignedBatch& batch);

  const std::string origin_;
  std::mutex mutex_;
  std::vector<Digest> commitments_ = std::vector<Digest>(size_t{1} << 17);  // Direct-mapped.
  std::atomic<uint64_t> hit_count_ = 0;
};

}  // namespace lemark
