#pragma once

#include "pipeline/frame_log.h"
#include "service/batch_answers.h"
#include "service/leader_stream.h"
#include "service/reference_checker.h"
#include "service/reference_list_limiter.h"
#include "service/retry_lookup.h"

namespace lemark {

// The limits on the single batches of one peer that wait here, apart from its last batch.
constexpr size_t forwarding_window_bytes = size_t{2} << 20;
constexpr size_t forwarding_window_batch_count = 64;

// The entry point of verified batches. Each is redirected, refused, answered from memory, joined to its open
// original, or queued in the LeaderStream. Only the last adds load to any other replica.
class Admission {
 public:
  Admission(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
            const LeaderMonitor& leader_monitor, const FrameLog& frame_log, const Proposer& proposer,
            BatchAnswers& batch_answers, OpenBatches& open_batches, LeaderStream& leader_stream,
            RetryLookup& retry_lookup, ReferenceChecker& reference_checker)
      : runtime_(runtime),
        ledger_(ledger),
        consensus_(consensus),
        leader_monitor_(leader_monitor),
        frame_log_(frame_log),
        proposer_(proposer),
        batch_answers_(batch_answers),
        open_batches_(open_batches),
        leader_stream_(leader_stream),
        retry_lookup_(retry_lookup),
        reference_checker_(reference_checker) {}

  // Whether a request with `may_forward` would be served now, and not redirected.
  bool accepts_submissions(bool may_forward) const;
  // Overlaps the cache misses of submit_batch for `submissions`, which another core has written.
  void prefetch_submissions(std::span<const Submission> submissions) const;
  void submit_batch(Submission submission);
  // For a verified batch that the peer `queued.sender` has passed on. It goes to no other replica than
  // `leader`.
  void forward_batch(const QueuedBatch& queued, ReplicaId leader, Duration age);
  // See ReferenceChecker::check_references.
  void check_references(std::string member, ReferenceQuery query, Callback<ReferenceAnswer> callback);

 private:
  void admit_checked_batch(Submission submission);
  // Returns false, and leaves `submission` intact, unless its batch needs no ordering. `lookup` may have the
  // stored originals of a retry.
  bool try_answer_batch(Submission& submission, const BatchLookup& lookup);
  void enqueue_submission(Submission submission);
  std::optional<Error> find_admission_error(const SignedBatch& batch);

  Runtime& runtime_;
  const Ledger& ledger_;
  const Consensus& consensus_;
  const LeaderMonitor& leader_monitor_;
  const FrameLog& frame_log_;
  const Proposer& proposer_;
  BatchAnswers& batch_answers_;
  OpenBatches& open_batches_;
  LeaderStream& leader_stream_;
  RetryLookup& retry_lookup_;
  ReferenceChecker& reference_checker_;

  ReferenceListLimiter list_limiter_;
  std::array<Duration, max_replica_count> next_forward_times_{};  // Of a follower, per peer.
};

}  // namespace lemark
