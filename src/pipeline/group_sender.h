#pragma once

#include <deque>

#include "pipeline/batch_queue.h"
#include "pipeline/proposer.h"
#include "protocol/local_conditions.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// The message that carries one batch outside a stream, which format version 1 reads too.
PeerMessage create_forwarding_message(const QueuedBatch& queued);

// An origin's stream to the leader, which may be this replica. It collects batches into groups, compresses
// those on the pool, and sends them in order.
class GroupSender : public Component {
 public:
  GroupSender(Runtime& runtime, const LocalConditions& conditions, Messenger& messenger, Proposer& proposer)
      : Component(runtime), conditions_(conditions), messenger_(messenger), proposer_(proposer) {}

  // Forgets the groups that are not sent yet.
  void start_stream(ReplicaId leader);
  uint64_t get_stream_id() const { return stream_id_; }
  // False while some replica reads only format version 1. Each batch then travels alone, and may be lost.
  bool uses_groups() const { return uses_groups_; }
  // Returns the sequence number of the batch's group.
  uint64_t send_batch(const QueuedBatch& queued);
  // Sends an empty group if the stream has been idle, so that the leader notices a loss at its end.
  void probe_stream();

  void make_progress() override;

 private:
  struct OutgoingGroup {
    BatchGroup message;
    bool is_compressed = false;
  };

  void close_group();

  const LocalConditions& conditions_;
  Messenger& messenger_;
  Proposer& proposer_;

  ReplicaId leader_ = no_replica;
  bool uses_groups_ = false;
  uint64_t stream_id_ = 0;
  uint64_t next_sequence_ = 0;

  // The open group.
  std::vector<SharedBatch> batches_;
  std::vector<std::optional<LogIndex>> lookup_indexes_;
  size_t byte_count_ = 0;

  Duration last_close_time_{};
  WakeupTimer timer_;
  std::deque<std::shared_ptr<OutgoingGroup>> closed_groups_;
};

}  // namespace lemark
