#pragma once

#include <map>
#include <set>

#include "api/requests.h"
#include "consensus/consensus.h"
#include "history/rebuild.h"
#include "history_replication/history_queries.h"
#include "liveness/bandwidth_monitor.h"
#include "liveness/input_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// The requests of HistorySource between replicas: it serves peers, and asks them. Replies are untrusted.
class HistoryExchange : public Component {
 public:
  HistoryExchange(Runtime& runtime, const Consensus& consensus, Messenger& messenger,
                  const InputMonitor& input_monitor, HistoryQueries& history_queries,
                  BandwidthMonitor& bandwidth_monitor);

  // A request fails once `timeout` has passed without input from `peer`. It is resent after a quarter of
  // that.
  void request_segment_start(ReplicaId peer, IndexRange candidates, Duration timeout,
                             Callback<MerkleFrontier> callback);
  // It also fails if it takes longer than `timeout`, and one of `alternatives` sends much faster than `peer`.
  void request_frames(ReplicaId peer, LogIndex index, Duration timeout,
                      Callback<std::vector<SharedFrame>> callback, ReplicaSet alternatives = 0);

  void handle_message(const Cause& cause, const HistoryRequest& request);
  void handle_message(const Cause& cause, const HistoryReply& reply);
  void handle_tick() override;

 private:
  struct PendingRequest {
    ReplicaId peer = no_replica;
    Duration wait_start_time{};  // The sending, or the peer's last reply to another pending request.
    Duration timeout{};
    Callback<HistoryReply> callback;
    ReplicaSet alternatives = 0;
    std::optional<HistoryRequest> message;  // Until it is resent.
  };

  void send_request(ReplicaId peer, HistoryRequest request, Duration timeout, Callback<HistoryReply> callback,
                    ReplicaSet alternatives = 0);

  Duration get_silence_duration(const PendingRequest& request) const;
  bool poll_faster_peer(const PendingRequest& request);

  const Consensus& consensus_;
  Messenger& messenger_;
  const InputMonitor& input_monitor_;
  HistoryQueries& history_queries_;
  BandwidthMonitor& bandwidth_monitor_;

  uint64_t next_request_id_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  std::map<ReplicaId, std::set<uint64_t>> served_request_ids_;  // Those without a reply yet.
};

}  // namespace lemark
