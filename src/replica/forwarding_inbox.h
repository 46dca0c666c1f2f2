#pragma once

#include <deque>
#include <map>
#include <set>

#include "replica/context.h"

namespace lemark {

// Verifies the batches that peers forward, at a limited rate per peer. A leader then proposes them, and a
// follower forwards them itself.
class ForwardingInbox {
 public:
  explicit ForwardingInbox(ReplicaContext& context) : context_(context) {}

  void handle_message(const Cause& cause, const ForwardedBatch& message);
  void handle_message(const Cause& cause, const ConditionalBatch& message);
  void make_progress();

 private:
  struct ReceivedBatch {
    Cause cause;
    SharedBytes encoded;
    std::optional<LogIndex> lookup_index;
  };
  struct Inbox {
    std::deque<ReceivedBatch> batches;  // The first may be on the pool.
    size_t byte_count = 0;
    bool is_verifying = false;
    Duration next_start_time{};
    std::set<Signature> proposed_batches;  // Until each is answered. The forwarder repeats them meanwhile.
  };

  void enqueue_batch(ReceivedBatch received);
  void start_verification(Inbox& inbox);
  void accept_batch(Inbox& inbox, const ReceivedBatch& received, const SharedBatch& batch);

  ReplicaContext& context_;
  std::map<ReplicaId, Inbox> inboxes_;
};

}  // namespace lemark
