#pragma once

#include "consensus/term_runs.h"
#include "snapshot/account_image.h"
#include "snapshot/key_directory.h"
#include "snapshot/run_tree.h"
#include "snapshot/table_image.h"
#include "wire/election.h"

namespace lemark {

constexpr uint8_t max_manifest_version = format_version_5;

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
  // Version 2 encodes only genesis of the configuration history. These pieces hold the links.
  std::vector<PieceId> link_pieces;
  KeyDirectory keys;                     // From version 4 on.
  std::vector<TablePiece> table_pieces;  // From version 4 on.

  // Both omit the manifest itself, and the runs of `keys` until those are loaded.
  void visit_pieces(const std::function<void(const PieceId&)>& visit_piece) const;
  std::set<PieceId> list_pieces() const;
  // The pieces whose content the ledger keeps in memory: links, accounts and tables.
  void visit_resident_pieces(const std::function<void(const PieceId&)>& visit_piece) const;
  static auto tie_fields(auto& self) {
    return std::tie(self.log, self.summary, self.account_groups, self.references);
  }
};

Bytes encode_manifest(const Manifest& manifest);
// Throws Error(invalid_argument).
Manifest parse_manifest(ByteView encoded);

// Stores the links of `history`, except in pieces that `previous_pieces` has, and returns all their pieces.
std::vector<PieceId> write_link_pieces(const PieceStore& store, const ConfigurationHistory& history,
                                       const std::vector<PieceId>& previous_pieces);

// Sets the configuration history of a manifest of version 2 or later. Links beyond `known` are verified.
// Without `read_piece`, the links are those of `known`, which prove the same configurations.
void load_links(Manifest& manifest, const ConfigurationHistory& known, const PieceReader& read_piece);

// Returns the manifest if it derives from `known` and `proof` certifies it. Only `known` is trusted. Throws
// Error(bad_signature) or Error(invalid_argument), or Error(not_found) if it lacks a configuration.
Manifest verify_manifest(const ConfigurationHistory& known, const SnapshotProof& proof,
                         ByteView encoded_manifest, const PieceReader& read_piece = {});

}  // namespace lemark
