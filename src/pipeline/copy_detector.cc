#include "pipeline/copy_detector.h"

#include "ledger/prefetch.h"

namespace lemark {
namespace {

// The same transfer at another position is no copy, because the successors of that position need it.
Digest compute_copy_key(const SignedBatch& batch) {
  return batch.stream ? batch.signature_commitment : compute_batch_key(batch);
}

}  // namespace

void CopyDetector::prefetch_slots(std::span<const SharedBatch> batches) const {
  PrefetchList list;
  for (const SharedBatch& batch : batches) {
    list.add_address(&batch->items);
    list.add_address(&batch->stream);
    list.add_object(batch->signature_commitment);
  }
  list.issue_prefetches();
  for (const SharedBatch& batch : batches) list.add_object(slots_[get_slot_index(compute_copy_key(*batch))]);
  list.issue_prefetches();
}

void CopyDetector::start_frame(size_t pending_frame_count, LogIndex commit_index) {
  first_pending_number_ = ++frame_number_ - pending_frame_count;
  commit_index_ = commit_index;
}

// An origin may be unable to find a committed original, and then needs its own copy in the log.
bool CopyDetector::try_add_batch(const SignedBatch& batch, bool may_be_dropped) {
  const Digest key = compute_copy_key(batch);
  Slot& slot = slots_[get_slot_index(key)];
  if (slot.key == key && (slot.frame_number >= first_pending_number_ ||
                          (ledger_.find_originals(batch, std::numeric_limits<LogIndex>::max()) &&
                           !ledger_.find_originals(batch, commit_index_)))) {
    return false;
  }
  slot = {key, may_be_dropped ? 0 : frame_number_};
  return true;
}

}  // namespace lemark
