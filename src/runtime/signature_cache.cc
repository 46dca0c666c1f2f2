#include "runtime/signature_cache.h"

#include <cstring>

namespace lemark {

Digest& SignatureCache::get_slot(const SignedBatch& batch) {
  size_t hash = 0;
  std::memcpy(&hash, batch.signature_commitment.data(), sizeof hash);
  return commitments_[hash % commitments_.size()];
}

std::vector<std::optional<Error>> SignatureCache::find_signature_errors(
    std::span<const SharedBatch> batches) {
  std::vector<size_t> missing_indexes;
  std::vector<SharedBatch> missing_batches;
  std::unique_lock lock(mutex_);
  for (size_t index = 0; index < batches.size(); ++index) {
    if (get_slot(*batches[index]) == batches[index]->signature_commitment) continue;
    missing_indexes.push_back(index);
    missing_batches.push_back(batches[index]);
  }
  lock.unlock();
  hit_count_ += batches.size() - missing_batches.size();
  std::vector<std::optional<Error>> missing_errors = find_batch_signature_errors(origin_, missing_batches);
  std::vector<std::optional<Error>> errors(batches.size());
  lock.lock();
  for (size_t index = 0; index < missing_batches.size(); ++index) {
    const SignedBatch& batch = *missing_batches[index];
    if (!missing_errors[index]) get_slot(batch) = batch.signature_commitment;
    errors[missing_indexes[index]] = std::move(missing_errors[index]);
  }
  return errors;
}

void SignatureCache::verify_signatures(std::span<const SharedBatch> batches, const ParallelLoop& run_loop) {
  std::vector<SharedBatch> missing_batches;
  for (const SharedBatch& batch : batches) __builtin_prefetch(&get_slot(*batch));
  std::unique_lock lock(mutex_);
  for (const SharedBatch& batch : batches) {
    if (get_slot(*batch) != batch->signature_commitment) missing_batches.push_back(batch);
  }
  lock.unlock();
  verify_batch_signatures(origin_, missing_batches, run_loop);
  lock.lock();
  for (const SharedBatch& batch : missing_batches) get_slot(*batch) = batch->signature_commitment;
}

}  // namespace lemark
