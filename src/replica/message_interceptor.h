#pragma once

#include "api/requests.h"
#include "wire/messages.h"

namespace lemark {

struct ReplicaComponents;

// Lets a test program stand between a replica and its peers and clients. lemarkd has none.
class MessageInterceptor {
 public:
  virtual ~MessageInterceptor() = default;

  // Runs on the replica thread. If it returns true, the replica does not send or handle `message`.
  virtual bool intercept_message(ReplicaComponents& components, ReplicaId peer, bool is_outgoing,
                                 const PeerMessage& message) = 0;
  // The same for a client's batch, whose updates go to `callback`.
  virtual bool intercept_batch(ReplicaComponents& components, const SubmitCallback& callback) = 0;
};

}  // namespace lemark
