#pragma once

// The leaves of a batch share its signature commitment, so the creditor of one transfer could test guesses of
// the others against the hashes in its receipt. Each such leaf therefore has a secret salt. The salt occupies
// a field of ExecutionResult that the entry does not use, so verifiers of receipts need not know about it.
//
// A payload is compared with the configuration under which its payment has entered the ledger, and a final
// leaf has no field for that. So from rules version 2 on, a salt in `detail` starts with a configuration
// count: the number of configurations from that one to the leaf's own, which is 1 unless the payment has
// waited through a change. Its Elias gamma code leaves 63 secret bits, and 2 fewer for each doubling of the
// count.

#include "crypto/short_hash.h"
#include "receipt/configuration.h"
#include "receipt/leaf.h"

namespace lemark {

// Random for each frame. Only replicas and auditors read frames.
using SaltKey = ShortHashKey;

bool has_salt_in_detail(Operation operation, Outcome outcome);

// The body of leaf `index`, which holds `item` of `batch`. It has no salt without `salt_key`. A salt in
// `detail` has the configuration count 1 from `frame_version` 4 on, and before that only if `result.detail`
// is set.
TransferBody make_transfer_body(const SignedBatch& batch, const BatchItem& item,
                                const ExecutionResult& result, const std::optional<SaltKey>& salt_key,
                                FormatVersion frame_version, LogIndex index);

// Replaces the unused field of `body`, which is that of leaf `index`. A `configuration_count` of 0 adds none.
void add_salt(TransferBody& body, const SaltKey& salt_key, LogIndex index, uint64_t configuration_count);
// The number of the configuration under which the transfer of `body` has entered the ledger. Its leaf has
// executed under `executing`. Empty if the salt has no valid configuration count.
std::optional<uint64_t> find_opening_configuration_number(const TransferBody& body,
                                                          const Configuration& executing);
// The result that execution gave.
ExecutionResult remove_salt(const TransferBody& body);

}  // namespace lemark
