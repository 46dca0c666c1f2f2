#pragma once

// A transfer's leaf mostly repeats its batch, which the submitter has. A compact run carries only the
// rest: about 10 bytes per transfer instead of 250.

#include "api/requests.h"

namespace lemark {

// Replaces the leaves of `run` by run.compact_leaves, if restore_leaves can rebuild every one from `batch`.
// It cannot for a retry, whose leaf commits to the signature of another batch.
void compact_leaves(const SignedBatch& batch, ReceiptRun& run);

// The inverse. The leaves are unverified. Throws Error(invalid_argument) if the run exceeds `batch`.
void restore_leaves(const SignedBatch& batch, ReceiptRun& run);

}  // namespace lemark
