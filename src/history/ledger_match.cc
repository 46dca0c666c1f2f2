#include "history/ledger_match.h"

#include "common/error.h"

namespace lemark {

Digest compute_genesis_leaf_hash(const Configuration& genesis) {
  return hash_leaf(encode_genesis_leaf(compute_configuration_digest(genesis)));
}

LedgerMatch match_certificate(const ConfigurationHistory& history, const CommitCertificate& certificate) {
  const Configuration* configuration =
      history.find_configuration(certificate.checkpoint.configuration_number);
  if (configuration == nullptr) return LedgerMatch::unknown;
  return to_ledger_match(
      describe_failure([&] { verify_commit_certificate(*configuration, certificate); }).empty());
}

// Only the first segment has the genesis leaf, which also distinguishes ledgers with equal keys and origins.
LedgerMatch match_segment_manifest(const ConfigurationHistory& history, const SegmentManifest& manifest) {
  if (const Digest* genesis_hash = find_tree_node(manifest.nodes, 0, 0)) {
    return to_ledger_match(*genesis_hash == compute_genesis_leaf_hash(history.get_genesis()));
  }
  return manifest.chunks.empty() ? LedgerMatch::unknown : match_certificate(history, manifest.certificate);
}

}  // namespace lemark
