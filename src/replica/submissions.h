#pragma once

#include <map>

#include "replica/context.h"

namespace lemark {

// Answers the batches that the leader has executed: `pending` at once, and receipts after the commit.
class Submissions {
 public:
  explicit Submissions(ReplicaContext& context) : context_(context) {}

  // Takes over the callbacks of a frame that was just executed from `first_index` on.
  void track_frame(std::span<const SharedBatch> batches, std::span<SubmitCallback> callbacks,
                   std::span<const TransferResult> results, LogIndex first_index);
  // Answers a forwarded batch, whose new entries start at `first_index`.
  void answer_committed_batch(const SharedBatch& batch, SubmitCallback callback,
                              std::span<const TransferResult> results, LogIndex first_index);
  // Tells the client to retry on the leader.
  void redirect_submission(const SubmitCallback& callback) const;
  // Whether a batch waits for an entry that does not exist yet.
  bool needs_checkpoint() const;

  void make_progress();

 private:
  struct TrackedBatch {
    SubmitCallback callback;
    std::vector<PendingRun> runs;
    SharedBatch batch;  // Kept only for the transfers in old_offsets.
    std::vector<uint32_t> old_offsets;
    SubmitUpdate final_update;
    size_t recorded_expiry_count = 0;  // Of final_update.expired_offsets.
    size_t started_lookup_count = 0;   // Among `runs` and then `old_offsets`.
    size_t lookup_count = 0;           // In progress.
    bool is_starting_lookups = false;
  };
  using SharedTrackedBatch = std::shared_ptr<TrackedBatch>;

  // `next_index` is the index of the batch's first new entry, and is advanced past its last.
  // Returns the batch with the index that must commit.
  std::pair<LogIndex, SharedTrackedBatch> track_batch(const SharedBatch& batch, SubmitCallback callback,
                                                      std::span<const TransferResult> results,
                                                      LogIndex& next_index);
  // Starts the next lookups, or sends the final update once none remains.
  void answer_batch(const SharedTrackedBatch& tracked);
  void resolve_run(const SharedTrackedBatch& tracked, const PendingRun& run);
  void resolve_old_transfer(const SharedTrackedBatch& tracked, uint32_t offset);
  void finish_lookup(const SharedTrackedBatch& tracked);

  ReplicaContext& context_;
  std::multimap<LogIndex, SharedTrackedBatch> waiting_batches_;  // By the index that must commit.
};

}  // namespace lemark
