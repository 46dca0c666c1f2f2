#include "wire/snapshot_entry.h"

#include <algorithm>

#include "common/codec.h"
#include "receipt/format_version.h"
#include "receipt/leaf.h"

namespace lemark {

Bytes encode_snapshot_statement(std::string_view origin, const SnapshotId& snapshot) {
  return encode_fields(std::string_view("lemark/snapshot/v1"), origin, snapshot);
}

Bytes encode_snapshot_marker(uint8_t format_version) {
  if (format_version == initial_format_version) return {};
  // From version 4 on, the frame's version selects the manifest's.
  return {std::min<uint8_t>(format_version, format_version_4)};
}

std::optional<SnapshotAttestation> parse_snapshot_entry(ByteView body) {
  if (body.empty()) return std::nullopt;
  if (body.size() == 1 && body[0] >= salted_format_version && body[0] <= format_version_4)
    return std::nullopt;
  return decode_value<SnapshotAttestation>(body);
}

SnapshotAttestation SnapshotProof::parse_attestation() const {
  const Leaf entry = parse_leaf(leaf);
  if (entry.kind != EntryKind::snapshot) {
    throw_error(ErrorCode::invalid_argument, "entry {} is not a snapshot entry",
                format_transaction_id(entry.id));
  }
  return decode_value<SnapshotAttestation>(std::get<ByteView>(entry.body));
}

void verify_snapshot_attestation(const Configuration& configuration, const SnapshotAttestation& attestation) {
  const SnapshotId& snapshot = attestation.snapshot;
  const Result<ReplicaSet> signers = capture_error([&] {
    return verify_replica_signatures(configuration, encode_snapshot_statement(configuration.origin, snapshot),
                                     attestation.signatures);
  });
  if (const auto* error = std::get_if<Error>(&signers)) {
    throw_error(ErrorCode::invalid_argument, "snapshot at index {}: {}", snapshot.last_id.index,
                error->what());
  }
  if (!contains_majority(std::get<ReplicaSet>(signers), configuration.get_voters())) {
    throw_error(ErrorCode::invalid_argument, "snapshot at index {} has {} signatures, fewer than a majority",
                snapshot.last_id.index, attestation.signatures.size());
  }
}

}  // namespace lemark
