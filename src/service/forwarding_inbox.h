#pragma once

#include <deque>
#include <map>

#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "service/admission.h"
#include "wire/messages.h"

namespace lemark {

// Verifies the single batches that peers pass on, at a limited rate per peer.
class ForwardingInbox : public Component {
 public:
  ForwardingInbox(Runtime& runtime, Messenger& messenger, Admission& admission)
      : Component(runtime), messenger_(messenger), admission_(admission) {}

  void handle_message(const Cause& cause, const AddressedBatch& message);
  void make_progress() override;

 private:
  struct ReceivedBatch {
    Cause cause;
    SharedBytes encoded;
    std::optional<LogIndex> lookup_index;
    ReplicaId leader = no_replica;
    Duration age{};
    SubmissionId submission_id = no_submission_id;
  };
  struct Inbox {
    std::deque<ReceivedBatch> batches;  // The first may be on the pool.
    size_t byte_count = 0;
    bool is_verifying = false;
    Duration next_start_time{};
  };

  void enqueue_batch(ReceivedBatch received);
  void start_verification(Inbox& inbox);

  Messenger& messenger_;
  Admission& admission_;

  std::map<ReplicaId, Inbox> inboxes_;
};

}  // namespace lemark
