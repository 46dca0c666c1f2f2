#include "receipt/authorization.h"

#include "common/error.h"
#include "operations/operation_table.h"

namespace lemark {
namespace {

KeyChain verify_approver(const ConfigurationHistory& history, const TransferFields& fields,
                         const Authorization& authorization, const ConditionProof& condition_proof) {
  verify_condition_proof(authorization, condition_proof);
  const SharedApproval& approval = condition_proof.condition.approval;
  if (!approval) throw_error(ErrorCode::bad_signature, "the signed condition has no approval");
  approval->verify_request(fields);
  const SignedList& list = approval->list;
  if (!is_signed_for_ledger(history, list.public_key, list.signature,
                            [&](std::string_view origin) { return list.encode_statement(origin); }))
    throw_error(ErrorCode::bad_signature, "the signature of the approval does not verify");
  if (list.public_key == authorization.public_key)
    throw_error(ErrorCode::bad_signature, "the signing key has approved its own request");
  return verify_key_chain(history, fields.member, list.public_key, KeyRole::approve,
                          authorization.certificates);
}

void verify_grant_terms(const KeyGrant& grant, const TransferFields& fields, bool is_approved) {
  if (fields.amount_minor != 0 && !grant.permits_amount(fields.currency, fields.amount_minor))
    throw_error(ErrorCode::bad_signature, "the transfer exceeds the amount limit of key {}", grant.name);
  if (!is_approved && grant.needs_approval(fields.operation, fields.currency, fields.amount_minor))
    throw_error(ErrorCode::bad_signature, "the request lacks the approval that key {} needs", grant.name);
}

}  // namespace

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
  Authorization authorization{
      batch.public_key, batch.signature,
      batch.tree_size,  leaf_offset,
      batch.root,       build_inclusion_proof(tree.get_node_reader(), leaf_offset, tree.get_size())};
  if (batch.items[offset].condition.approval)
    authorization.approved_condition = build_condition_proof(batch, offset);
  return authorization;
}

TransferSigners verify_authorization(const ConfigurationHistory& history, const TransferBody& transfer,
                                     ByteView payload, const Authorization& authorization) {
  const auto [public_key, signature, transfer_count, offset, batch_root, proof] =
      Authorization::tie_fields(authorization);
  const std::string_view member = transfer.fields.member;
  if (compute_sha256({payload}) != transfer.fields.payload_digest) {
    throw_error(ErrorCode::bad_signature, "the payload does not match the digest in the ledger entry");
  }
  TransferSigners signers{verify_key_chain(history, member, public_key,
                                           get_operation_definition(transfer.fields.operation).role,
                                           authorization.certificates)};
  const auto encode_statement = [&](std::string_view origin) {
    return encode_batch_statement(origin, member, authorization.transfer_count, authorization.batch_root);
  };
  if (!is_signed_for_ledger(history, public_key, signature, encode_statement)) {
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
  if (transfer.result.outcome != Outcome::settled && transfer.result.outcome != Outcome::queued)
    return signers;
  if (authorization.approved_condition)
    signers.approver =
        verify_approver(history, transfer.fields, authorization, *authorization.approved_condition);
  if (const KeyGrant* grant = signers.signer.find_grant())
    verify_grant_terms(*grant, transfer.fields, signers.approver.has_value());
  return signers;
}

void verify_condition_proof(const Authorization& authorization, const ConditionProof& proof) {
  // The sibling of a transfer's digest is its salt.
  if (authorization.proof.empty() || authorization.proof.front() != proof.compute_salt())
    throw_error(ErrorCode::bad_signature, "the condition is not the one that was signed for the transfer");
}

}  // namespace lemark
