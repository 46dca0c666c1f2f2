#include "receipt/fork_proof.h"

#include <algorithm>

#include "common/error.h"
#include "receipt/leaf.h"

namespace lemark {
namespace {

ReplicaSet verify_current_certificate(const ConfigurationHistory& history,
                                      const CommitCertificate& certificate) {
  const Configuration& configuration = history.get_certifying_configuration(certificate.checkpoint);
  for (uint64_t number = configuration.number; number < history.get_latest().number; ++number) {
    if (history.find_resume_checkpoint(number) != nullptr)
      throw_error(ErrorCode::bad_signature, "configuration {} precedes a disaster recovery",
                  configuration.number);
  }
  const ReplicaSet signers = verify_commit_certificate(configuration, certificate);
  const auto has_signed = [&](const ReplicaRecord& replica) {
    return contains_replica(signers, replica.id) &&
           configuration.find_replica(replica.id)->public_key == replica.public_key;
  };
  if (std::ranges::none_of(history.get_latest().replicas, has_signed)) {
    throw_error(ErrorCode::bad_signature, "every signer of checkpoint {} has been removed",
                format_transaction_id(certificate.checkpoint.id));
  }
  return signers;
}

}  // namespace

std::optional<ForkProof> find_fork(const CommitCertificate& first, const CommitCertificate& second) {
  const bool is_first_shorter = first.checkpoint.id.index <= second.checkpoint.id.index;
  const CommitCertificate& shorter = is_first_shorter ? first : second;
  const CommitCertificate& longer = is_first_shorter ? second : first;
  const bool is_conflict = shorter.checkpoint.id.index == longer.checkpoint.id.index
                               ? shorter.checkpoint.root != longer.checkpoint.root
                               : shorter.checkpoint.id.term > longer.checkpoint.id.term;
  if (!is_conflict) return std::nullopt;
  return ForkProof{shorter, longer, longer.checkpoint.root};
}

std::optional<ForkProof> find_fork(const CommitCertificate& shorter, const CommitCertificate& longer,
                                   const NodeReader& read_node) {
  const uint64_t prefix_size = shorter.checkpoint.get_tree_size();
  const Digest prefix_root = compute_root(read_node, prefix_size);
  if (prefix_root == shorter.checkpoint.root) return std::nullopt;
  return ForkProof{shorter, longer, prefix_root,
                   build_consistency_proof(read_node, prefix_size, longer.checkpoint.get_tree_size())};
}

ReplicaSet verify_fork_proof(const ConfigurationHistory& history, const ForkProof& proof) {
  const Checkpoint& shorter = proof.shorter.checkpoint;
  const Checkpoint& longer = proof.longer.checkpoint;
  if (shorter.id.index >= longer.id.index || shorter.id.term <= longer.id.term) {
    verify_consistency(shorter.get_tree_size(), proof.prefix_root, longer.get_tree_size(), longer.root,
                       proof.consistency_proof);
    if (proof.prefix_root == shorter.root) {
      throw_error(ErrorCode::bad_signature, "checkpoint {} extends checkpoint {}",
                  format_transaction_id(longer.id), format_transaction_id(shorter.id));
    }
  }
  return verify_current_certificate(history, proof.shorter) &
         verify_current_certificate(history, proof.longer);
}

std::string describe_fork(const ForkProof& proof) {
  return fmt::format("the ledger has forked: the certified checkpoints {} and {} conflict",
                     format_transaction_id(proof.shorter.checkpoint.id),
                     format_transaction_id(proof.longer.checkpoint.id));
}

}  // namespace lemark
