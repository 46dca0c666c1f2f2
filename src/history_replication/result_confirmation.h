#pragma once

#include <map>

#include "history_replication/history_exchange.h"
#include "protocol/configuration_chain.h"

namespace lemark {

// Compares the results of backfilled frames before version 4 with the copies of other replicas. No root
// covers that a transfer was skipped as too old, or as the retry of the stated index. If the copies do not
// decide, RetryClaims does.
class ResultConfirmation {
 public:
  using Frames = std::vector<SharedFrame>;

  ResultConfirmation(Runtime& runtime, const ConfigurationChain& configurations,
                     HistoryExchange& history_exchange)
      : runtime_(runtime), configurations_(configurations), history_exchange_(history_exchange) {}

  // Passes `frames` to `callback`, or Error(bad_signature) if fewer than two of `peers` have the results of
  // such a frame and two agree on others, or the ledger contradicts them. `source_peer` has sent `frames`, or
  // is no_replica.
  void confirm_frames(Frames frames, ReplicaId source_peer, std::vector<ReplicaId> peers, Duration timeout,
                      Callback<Frames> callback);

 private:
  struct Confirmation;

  void query_next_peer(const std::shared_ptr<Confirmation>& confirmation);
  // Runs `update_claims` on another thread, and then fetches the next original.
  void run_claim_job(const std::shared_ptr<Confirmation>& confirmation, std::function<void()> update_claims);
  void fetch_next_original(const std::shared_ptr<Confirmation>& confirmation);

  Runtime& runtime_;
  const ConfigurationChain& configurations_;
  HistoryExchange& history_exchange_;
  std::map<ReplicaId, Duration> next_query_times_;  // Of the peers whose request has timed out.
  std::map<ReplicaId, Duration> slow_deadlines_;    // Until then, the peer is asked last.
};

}  // namespace lemark
