#pragma once

// Checks a leader's frame against a ledger's own execution. Signatures are the caller's concern.

#include "ledger/hashed_leaves.h"
#include "ledger/ledger.h"
#include "receipt/signed_item.h"
#include "wire/block.h"
#include "wire/election.h"

namespace lemark {

// The checkpoint of `ledger`, whose last entry is `id`.
Checkpoint compute_checkpoint(const Ledger& ledger, EntryId id);

// Returns the unverified election if `frame` starts a term. Throws Error(invalid_argument) unless a term
// starts with one term-start entry, directly after `last_checkpoint`, which is the one that was voted for.
std::optional<ElectionCertificate> parse_term_start(const Frame& frame, const Checkpoint& last_checkpoint);

// A frame's batches, and what other threads have computed for its execution, which computes whatever is
// absent.
struct FramePreparation {
  std::vector<SharedBatch> batches;
  std::optional<BatchLookup> lookup;
  SharedPreparedTransfers transfers;
  SharedHashedLeaves stated_leaves;
  std::vector<BlockReference> block_references;  // For the frame's subscribers.
};

// Executes `frame`, which follows the last entry of `ledger`, and returns its leaves. Throws an Error, and
// changes nothing, if the frame states other results or another root.
SharedHashedLeaves reexecute_frame(Ledger& ledger, const Frame& frame, const FramePreparation& preparation);

// Returns one item for each entry of a frame through its last transfer or stream advance. `results` are those
// of `batches`.
std::vector<SignedItem> list_signed_items(size_t control_entry_count, std::span<const SharedBatch> batches,
                                          std::span<const TransferResult> results);

}  // namespace lemark
