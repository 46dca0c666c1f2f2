#pragma once

#include <map>

#include "client/context.h"
#include "client/transfer_queue.h"

namespace lemark {

// The requests of one Submit stream whose calls have timed out. Their receipts may still come, and then
// answer the calls that have repeated those transfers, whose copies need not be sent. Not thread-safe.
class AbandonedRequests {
 public:
  // Takes the handles of `calls`. The request is forgotten at `expiry_time`.
  void add_request(uint64_t request_id, SharedBatch batch, std::span<TransferCall> calls,
                   TimePoint expiry_time);
  // For a final update. Throws an Error if one of its receipts does not verify.
  void share_receipts(uint64_t request_id, SubmitUpdate update, ClientContext& context);
  void remove_expired_requests(TimePoint now);
  // Their stream has closed.
  void clear_requests() { requests_.clear(); }

 private:
  struct Request {
    SharedBatch batch;
    std::vector<OpenTransfers::Handle> transfers;
    TimePoint expiry_time;
  };

  std::map<uint64_t, Request> requests_;
};

}  // namespace lemark
