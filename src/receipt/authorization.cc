#include "receipt/authorization.h"

#include "common/error.h"

namespace lemark {
// A receipt's certificate can be from a later configuration than its transfer, after a key rotation.
const Configuration* find_configuration_with_key(const ConfigurationHistory& history,
                                                 std::string_view member_name, const PublicKey& key) {
  const std::vector<const Configuration*> configurations = history.list_configurations();
  const auto found =
      std::find_if(configurations.rbegin(), configurations.rend(), [&](const Configuration* configuration) {
        const MemberRecord* member = configuration->find_member(member_name);
        return member != nullptr && member->public_key == key;
      });
  return found == configurations.rend() ? nullptr : *found;
}

Authorization build_authorization(const SignedBatch& batch, size_t offset) {
  MerkleTree tree;
  for (const Digest& leaf_hash : compute_tree_leaves(batch)) tree.append_leaf_hash(leaf_hash);
  const auto leaf_offset = static_cast<uint32_t>(batch.salt_seed ? 2 * offset : offset);
  return {batch.public_key, batch.signature,
          batch.tree_size,  leaf_offset,
          batch.root,       build_inclusion_proof(tree.get_node_reader(), leaf_offset, tree.get_size())};
}

void verify_authorization(const ConfigurationHistory& history, const TransferBody& transfer, ByteView payload,
                          const Authorization& authorization) {
  const auto& [public_key, signature, transfer_count, offset, batch_root, proof] = authorization;
  const std::string_view member = transfer.fields.member;
  if (compute_sha256({payload}) != transfer.fields.payload_digest) {
    throw_error(ErrorCode::bad_signature, "the payload does not match the digest in the ledger entry");
  }
  if (find_configuration_with_key(history, member, public_key) == nullptr) {
    throw_error(ErrorCode::bad_signature, "the signing key is not a key of {}", member);
  }
  const auto is_signed_for = [&](const Configuration& configuration) {
    const Bytes statement = encode_batch_statement(configuration.origin, member, authorization.transfer_count,
                                                   authorization.batch_root);
    return is_signature_valid(authorization.public_key, statement, authorization.signature);
  };
  // The origins differ in a drill, which keeps the earlier transfers of production.
  if (!is_signed_for(history.get_latest()) && !is_signed_for(history.get_genesis())) {
    throw_error(ErrorCode::bad_signature, "the signature of {} does not verify", member);
  }
  if (compute_signature_commitment(public_key, transfer_count, batch_root, signature) !=
      transfer.signature_commitment) {
    throw_error(ErrorCode::bad_signature, "the signature of {} is not the one in the ledger entry", member);
  }
  try {
    verify_inclusion(compute_transfer_digest(transfer.fields), offset, transfer_count, proof, batch_root);
  } catch (const Error& error) {
    throw_error(error.get_code(), "the transfer is not in the signed batch: {}", error.what());
  }
}

void verify_condition_proof(const Authorization& authorization, const ConditionProof& proof) {
  // The sibling of a transfer's digest is its salt.
  if (authorization.proof.empty() || authorization.proof.front() != proof.compute_salt())
    throw_error(ErrorCode::bad_signature, "the condition is not the one that was signed for the transfer");
}

}  // namespace lemark
