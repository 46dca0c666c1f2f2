#pragma once

#include <map>

#include "history/rebuild.h"
#include "replica/context.h"

namespace lemark {

// The requests of HistorySource between replicas: it serves peers, and asks them. Replies are untrusted.
class HistoryExchange {
 public:
  explicit HistoryExchange(ReplicaContext& context);

  void request_segment_start(ReplicaId peer, IndexRange candidates, Duration timeout,
                             Callback<MerkleFrontier> callback);
  void request_frames(ReplicaId peer, LogIndex index, Duration timeout,
                      Callback<std::vector<SharedFrame>> callback);

  void handle_message(const Cause& cause, const HistoryRequest& request);
  void handle_message(const Cause& cause, const HistoryReply& reply);
  void handle_tick();

 private:
  struct PendingRequest {
    ReplicaId peer = no_replica;
    Duration deadline{};
    Callback<HistoryReply> callback;
  };

  void send_request(ReplicaId peer, HistoryRequest request, Duration timeout,
                    Callback<HistoryReply> callback);

  ReplicaContext& context_;
  uint64_t next_request_id_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  std::map<ReplicaId, size_t> serving_counts_;
};

}  // namespace lemark
