#pragma once

#include "wire/messages.h"

namespace lemark {

struct ReplicaContext;

// Lets a test program stand between a replica and its peers. lemarkd has none.
class MessageInterceptor {
 public:
  virtual ~MessageInterceptor() = default;

  // Runs on the replica thread. If it returns true, the replica does not send or handle `message`.
  virtual bool intercept_message(ReplicaContext& context, ReplicaId peer, bool is_outgoing,
                                 const PeerMessage& message) = 0;
};

}  // namespace lemark
