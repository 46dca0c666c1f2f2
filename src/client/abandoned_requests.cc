#include "client/abandoned_requests.h"

#include "rpc/compact_receipts.h"

namespace lemark {

void AbandonedRequests::add_request(uint64_t request_id, SharedBatch batch, std::span<TransferCall> calls,
                                    TimePoint expiry_time) {
  Request& request = requests_[request_id] = {std::move(batch), {}, expiry_time};
  for (TransferCall& call : calls) request.transfers.push_back(std::move(call.transfer));
}

void AbandonedRequests::share_receipts(uint64_t request_id, SubmitUpdate update, ClientContext& context) {
  const auto node = requests_.extract(request_id);
  if (!node) return;
  Request& request = node.mapped();
  for (ReceiptRun& run : update.receipts) {
    restore_leaves(*request.batch, run);
    const auto range = context.verify_receipts(std::move(run.receipts));
    for (size_t offset = 0;
         offset < range->receipts.leaves.size() && run.first_offset + offset < request.transfers.size();
         ++offset) {
      const Receipt receipt(range, offset);
      if (receipt.get_leaf().kind == EntryKind::transfer)
        request.transfers[run.first_offset + offset].release_entry(&receipt);
    }
  }
}

void AbandonedRequests::remove_expired_requests(TimePoint now) {
  while (!requests_.empty() && requests_.begin()->second.expiry_time <= now)
    requests_.erase(requests_.begin());
}

}  // namespace lemark
