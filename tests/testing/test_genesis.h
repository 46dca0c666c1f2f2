#pragma once

#include <string>

#include "receipt/checkpoint.h"

namespace lemark {

constexpr std::string_view test_origin = "lemark.test/ledger";
constexpr uint64_t test_debit_cap_minor = 1'000'000'000'000;

// The deterministic key of a party, such as "r0", "bank01", "governor1" or "auditor".
SigningKey make_test_key(std::string_view party_name);
SigningKey make_replica_key(ReplicaId id);
// Member 0 is "bank01".
std::string format_member_name(size_t member_index);
// Replica N is in site "site<N % 3>".
ReplicaRecord make_test_replica(ReplicaId id);

// Has the currencies EUR, USD, GBP and JPY, each with test_debit_cap_minor for every member; governor1
// to governor3 with threshold 2; and the parties "auditor", "operator" and "validator".
Configuration make_test_genesis(size_t replica_count, size_t member_count);

// Co-signatures by the test keys of `signers`.
CommitCertificate make_test_certificate(const Checkpoint& checkpoint, ReplicaSet signers);

}  // namespace lemark
