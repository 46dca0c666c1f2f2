#pragma once

#include <map>

#include "maintenance/history_exchange.h"

namespace lemark {

// Compares the results of backfilled frames with the copies of other replicas. Only execution from an earlier
// state could check that a transfer was skipped as too old, or as the retry of the stated index.
class ResultConfirmation {
 public:
  using Frames = std::vector<SharedFrame>;

  ResultConfirmation(Runtime& runtime, HistoryExchange& history_exchange)
      : runtime_(runtime), history_exchange_(history_exchange) {}

  // Passes `frames` to `callback`, or Error(bad_signature) if fewer than two of `peers` have the results of
  // such a frame and two agree on others. `source_peer` has sent `frames`, or is no_replica.
  void confirm_frames(Frames frames, ReplicaId source_peer, std::vector<ReplicaId> peers, Duration timeout,
                      Callback<Frames> callback);

 private:
  struct Confirmation;

  void query_next_peer(const std::shared_ptr<Confirmation>& confirmation);

  Runtime& runtime_;
  HistoryExchange& history_exchange_;
  std::map<ReplicaId, Duration> next_query_times_;  // Of the peers whose request has timed out.
};

}  // namespace lemark
