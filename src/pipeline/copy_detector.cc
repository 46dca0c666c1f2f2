#include "pipeline/copy_detector.h"

namespace lemark {

void CopyDetector::start_frame(size_t pending_frame_count, LogIndex commit_index) {
  first_pending_number_ = ++frame_number_ - pending_frame_count;
  commit_index_ = commit_index;
}

// An origin may be unable to find a committed original, and then needs its own copy in the log.
bool CopyDetector::try_add_batch(const SignedBatch& batch, bool may_be_dropped) {
  // The same transfer at another position is no copy, because the successors of that position need it.
  const Digest key = batch.stream ? batch.signature_commitment : compute_batch_key(batch);
  Slot& slot = slots_[BatchKeyHash()(key) % slot_count];
  if (slot.key == key && (slot.frame_number >= first_pending_number_ ||
                          (ledger_.find_originals(batch, std::numeric_limits<LogIndex>::max()) &&
                           !ledger_.find_originals(batch, commit_index_)))) {
    return false;
  }
  slot = {key, may_be_dropped ? 0 : frame_number_};
  return true;
}

}  // namespace lemark
