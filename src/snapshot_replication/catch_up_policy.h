#pragma once

#include "pipeline/frame_log.h"

namespace lemark {

// Decides whether a replica that is far behind should fetch a snapshot, or replicate the log.
//
// Replication pauses during a fetch. So a replica catches up on any link that is faster than the log, as long
// as each snapshot has fewer bytes than the frames that it skips. Only the first snapshot of a catch-up may
// have more: if it is small, if the size of the frames is unknown, or if execution is slower than the link.
class CatchUpPolicy : public FrameObserver {
 public:
  // Whether a snapshot that skips `skipped_entry_count` entries is preferable, if it lacks as many bytes as
  // the last one that this policy has seen.
  bool should_fetch(uint64_t skipped_entry_count) const;
  // Records the total size of the pieces that this replica lacks of an offered snapshot.
  void set_missing_bytes(uint64_t byte_count) { missing_bytes_ = byte_count; }
  // Received frames have waited for their execution.
  void record_backlog() { has_backlog_ = true; }
  void record_installation();
  // The log has reached the peers' snapshots, and the replica does not lag.
  void finish_catch_up();

  void record_frame(uint64_t entry_count, uint64_t byte_count);
  void handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                    const FrameSummary& summary) override;
  void handle_rollback(LogIndex /*last_index*/) override {}

 private:
  bool has_sample() const;

  // Of the frames since the last installation, with more weight on the recent ones.
  uint64_t sampled_entry_count_ = 0;
  uint64_t sampled_bytes_ = 0;
  uint64_t missing_bytes_ = 0;
  bool has_backlog_ = false;
  bool has_installed_ = false;
};

}  // namespace lemark
