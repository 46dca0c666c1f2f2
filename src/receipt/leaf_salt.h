#pragma once

// The leaves of a batch share its signature commitment, so the creditor of one transfer could test guesses of
// the others against the hashes in its receipt. Each such leaf therefore has a secret 64-bit salt. The salt
// occupies a field of ExecutionResult that the entry does not use, so verifiers need not know about it.

#include "crypto/short_hash.h"
#include "receipt/leaf.h"

namespace lemark {

// Random for each frame. Only replicas and auditors read frames.
using SaltKey = ShortHashKey;

// The body of leaf `index`, which holds `item` of `batch`. It has no salt without `salt_key`.
TransferBody make_transfer_body(const SignedBatch& batch, const BatchItem& item,
                                const ExecutionResult& result, const std::optional<SaltKey>& salt_key,
                                LogIndex index);

// Replaces the unused field of `body`, which is that of leaf `index`.
void add_salt(TransferBody& body, const SaltKey& salt_key, LogIndex index);
// The result that execution gave.
ExecutionResult remove_salt(const TransferBody& body);

}  // namespace lemark
