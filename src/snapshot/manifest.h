#pragma once

#include "consensus/term_runs.h"
#include "snapshot/account_image.h"
#include "snapshot/run_tree.h"
#include "wire/election.h"

namespace lemark {

constexpr size_t max_manifest_bytes = size_t{64} << 20;

// What consensus needs of the log through a snapshot point.
struct LogSummary {
  Checkpoint checkpoint;
  ElectionCertificate election;  // Of the checkpoint's term.
  TermRuns terms;

  static auto tie_fields(auto& self) { return std::tie(self.checkpoint, self.election, self.terms); }
};

// The root piece of a snapshot. Its encoding starts with a version, which covers every piece's format.
struct Manifest {
  LogSummary log;
  LedgerSummary summary;
  std::vector<AccountGroupDescriptor> account_groups;
  RunTreeDescriptor references;

  // Without the manifest itself.
  std::set<PieceId> list_pieces() const;
  static auto tie_fields(auto& self) {
    return std::tie(self.log, self.summary, self.account_groups, self.references);
  }
};

Bytes encode_manifest(const Manifest& manifest);
// Throws Error(invalid_argument).
Manifest parse_manifest(ByteView encoded);

// Returns the manifest if it derives from `genesis` and `proof` certifies it. Both inputs are untrusted.
// Throws Error(bad_signature) or Error(invalid_argument).
Manifest verify_manifest(const Configuration& genesis, const SnapshotProof& proof, ByteView encoded_manifest);

}  // namespace lemark
