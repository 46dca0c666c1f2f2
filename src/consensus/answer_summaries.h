#pragma once

// What the steps record of finished answers. spec/lemark.m defines each field as a parameter of its rule.

#include <memory>

#include "receipt/checkpoint.h"

namespace lemark {

// The reads that arrive between the starts of two barriers.
struct ReadGroup {
  uint64_t arrival_nonce = 0;
  LogIndex barrier_index = 0;  // Set when the first later barrier finishes.
};
using SharedReadGroup = std::shared_ptr<const ReadGroup>;

struct QuerySummary {
  LogIndex state_index = 0;
  bool matches_ledger = true;
  bool needs_barrier = true;
};

struct PendingSummary {
  EntryId first_id;
  LogIndex last_index = 0;
  bool matches_request = true;
};

struct ReceiptSummary {
  std::shared_ptr<const CommitCertificate> certificate;
  LogIndex last_index = 0;
  bool proves_root = true;
  bool matches_request = true;
};

}  // namespace lemark
