#pragma once

#include "client/read_stream.h"

namespace lemark {

// Sends attempts over one stream per replica. Those of one iteration of the loop share a message, which costs
// both sides more than a read does. Every method runs on the executor's thread.
class ReadBatcher {
 public:
  explicit ReadBatcher(Connections& connections) : connections_(connections) {}

  // With no_replica as `replica`, each request selects the nearest outside `excluded_replicas`.
  void add_attempt(ReplicaId replica, ReplicaSet excluded_replicas, ReadAttempt attempt);
  // Fails every attempt. Requires that the connections are closed.
  void close_streams();

 private:
  using Route = std::pair<ReplicaId, ReplicaSet>;  // The two arguments of add_attempt.
  // By deadline, so that a retry does not expire behind later reads.
  using Queue = std::multimap<TimePoint, ReadAttempt>;

  void send_all_attempts();
  void send_queued_attempts(Route route, Queue& queue);
  bool has_alternative(Route route, ReplicaId replica) const;
  // How many of `query_count` queries `replica` can take now.
  size_t get_capacity(ReplicaId replica, size_t query_count) const;
  // Returns no_replica if the windows of all candidates are full.
  ReplicaId select_replica(Route route, size_t query_count);
  ReadStream& open_stream(ReplicaId replica);
  void handle_progress(ReplicaId replica);
  void schedule_tick();
  void handle_tick();

  Connections& connections_;
  std::map<Route, Queue> queues_;
  std::map<ReplicaId, std::shared_ptr<ReadStream>> streams_;
  // For the replicas whose last finished stream never had a connection.
  std::map<ReplicaId, TimePoint> next_probe_times_;
  uint64_t sent_query_count_ = 0;
  bool is_send_scheduled_ = false;
  bool is_tick_scheduled_ = false;
};

}  // namespace lemark
