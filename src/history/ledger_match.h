#pragma once

// Decides from stored content which ledger a directory or an archive belongs to.

#include "history/manifest.h"
#include "receipt/configuration_history.h"

namespace lemark {

// Damaged content is `unknown`, never `other`.
enum class LedgerMatch : uint8_t { unknown, same, other };

inline LedgerMatch to_ledger_match(bool is_same) { return is_same ? LedgerMatch::same : LedgerMatch::other; }

Digest compute_genesis_leaf_hash(const Configuration& genesis);

// The caller has checked the second argument against a checksum or a digest.
LedgerMatch match_certificate(const ConfigurationHistory& history, const CommitCertificate& certificate);
LedgerMatch match_segment_manifest(const ConfigurationHistory& history, const SegmentManifest& manifest);

}  // namespace lemark
