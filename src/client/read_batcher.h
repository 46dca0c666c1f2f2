#pragma once

#include "client/connections.h"

namespace lemark {

// Combines the reads that arrive while a call is in flight into one Read call, because a gRPC call costs
// both sides far more than a read does. Every method runs on the executor's thread.
class ReadBatcher {
 public:
  using Handler = std::function<void(ReplicaId replica, ReadAnswer answer)>;

  // With no_replica, each call selects a replica.
  ReadBatcher(Connections& connections, ReplicaId replica) : connections_(connections), replica_(replica) {}

  // Makes one attempt. It ends by `deadline`, or by an earlier one of the same call.
  void add_read(ReadQuery query, TimePoint deadline, Handler handler);

 private:
  void send_reads();

  Connections& connections_;
  ReplicaId replica_;
  std::vector<ReadQuery> queries_;
  std::vector<Handler> handlers_;
  TimePoint deadline_ = TimePoint::max();
  uint64_t sent_call_count_ = 0;
  size_t active_call_count_ = 0;
};

}  // namespace lemark
