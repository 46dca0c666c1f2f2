#pragma once

// The leaves of a batch share its signature commitment, so the creditor of one transfer could test guesses of
// the others against the hashes in its receipt. Each such leaf therefore has a secret 64-bit salt. The salt
// occupies a field of ExecutionResult that the entry does not use, so verifiers need not know about it.
//
// A payload is compared with the configuration under which its payment has entered the ledger, and a final
// leaf has no field for that. So the salt of a transfer can start with a configuration count: the number of
// configurations from that one through the leaf's own. Its Elias gamma code leaves 63 secret bits for the
// count 1, and 2 fewer for each doubling.

#include "crypto/short_hash.h"
#include "receipt/leaf.h"

namespace lemark {

// Random for each frame. Only replicas and auditors read frames.
using SaltKey = ShortHashKey;

// From this rules_version on, each salt that can_have_configuration_count has one.
constexpr uint32_t configuration_count_rules_version = 3;

inline bool can_have_configuration_count(Operation operation, Outcome outcome) {
  return operation == Operation::transfer && outcome != Outcome::duplicate;
}

// The body of leaf `index`, which holds `item` of `batch`. It has no salt without `salt_key`. A frame does
// not state its rules_version, so the salt has the count 1 from `frame_version` 5 on, and before that only if
// `result.detail` is set.
TransferBody make_transfer_body(const SignedBatch& batch, const BatchItem& item,
                                const ExecutionResult& result, const std::optional<SaltKey>& salt_key,
                                FormatVersion frame_version, LogIndex index);

// Replaces the unused field of `body`, which is that of leaf `index`. A `configuration_count` of 0 adds none.
void add_salt(TransferBody& body, const SaltKey& salt_key, LogIndex index, uint64_t configuration_count);
// Requires a leaf of configuration_count_rules_version. Returns 0 for an invalid code.
uint64_t read_configuration_count(const TransferBody& body);
// The result that execution gave.
ExecutionResult remove_salt(const TransferBody& body);

}  // namespace lemark
