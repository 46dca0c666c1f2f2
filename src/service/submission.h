#pragma once

#include <atomic>

#include "api/requests.h"

namespace lemark {

// A client's request with a batch whose signature is verified.
struct Submission {
  SharedBatch batch;
  SubmitCallback callback;               // Its final call can come from a pool thread.
  bool may_forward = false;              // Without it, only the leader serves the request.
  std::optional<LogIndex> lookup_index;  // If set, the batch is refused once Ledger::is_lookup_stale.
  bool omits_pending = false;
  // Any thread sets it once the client has gone. The batch is then sent to no further leader.
  std::shared_ptr<const std::atomic<bool>> is_cancelled;
};

}  // namespace lemark
