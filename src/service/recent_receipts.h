#pragma once

#include "ledger/hashed_leaves.h"
#include "receipt/receipt.h"

namespace lemark {

// Builds receipts on any one thread, from immutable committed frames.
class RecentReceipts {
 public:
  // Requires a range within the one that was opened.
  ReceiptRange build_range(LogIndex first_index, uint64_t leaf_count);

 private:
  friend class ReceiptLookup;

  RecentReceipts(const MerkleFrontier& start, std::vector<SharedHashedLeaves> frames, LogIndex last_index,
                 std::shared_ptr<const CommitCertificate> certificate)
      : tree_(start),
        frames_(std::move(frames)),
        last_index_(last_index),
        certificate_(std::move(certificate)) {}

  MerkleTree tree_;                         // The first build_range adds the nodes of frames_.
  std::vector<SharedHashedLeaves> frames_;  // Through the certificate's checkpoint.
  LogIndex last_index_;
  std::shared_ptr<const CommitCertificate> certificate_;
};

}  // namespace lemark
