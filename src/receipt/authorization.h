#pragma once

#include "receipt/configuration_history.h"
#include "receipt/key_certificate.h"
#include "receipt/leaf.h"
#include "receipt/merkle.h"

namespace lemark {

// Proves that a member signed one transfer, without the other transfers of its batch.
struct Authorization {
  PublicKey public_key{};
  Signature signature{};
  // The size of the batch's tree and the transfer's leaf in it. Both count the salts of the batch too.
  uint32_t transfer_count = 0;
  uint32_t offset = 0;
  Digest batch_root{};
  MerkleProof proof;  // Of the transfer's digest in the batch's tree.
  // Evidence has these on lines of their own.
  std::vector<KeyCertificate> certificates;          // Of the delegated keys that have signed and approved.
  std::optional<ConditionProof> approved_condition;  // Only if the transfer has an approval.
  std::vector<KeyAdditionProof> key_additions;       // Empty, or one per certificate. Evidence needs them.

  static auto tie_fields(auto& self) {
    return std::tie(self.public_key, self.signature, self.transfer_count, self.offset, self.batch_root,
                    self.proof);
  }
};

Authorization build_authorization(const SignedBatch& batch, size_t offset);

// Returns the latest configuration in which the member has `key`, or nullptr.
const Configuration* find_configuration_with_key(const ConfigurationHistory& history,
                                                 std::string_view member_name, const PublicKey& key);

struct TransferSigners {
  KeyChain signer;
  // Absent for a rejected request, whose approval execution may not have accepted.
  std::optional<KeyChain> approver;
};

// Throws Error(bad_signature) unless `payload` is that of `transfer`, and `authorization` is the signature
// that the leaf commits to, under a key that the member had in some configuration of `history` or has
// delegated. Unless the request is rejected, it must be within that key's amount limit, and have any approval
// that it needs.
TransferSigners verify_authorization(const ConfigurationHistory& history, const TransferBody& transfer,
                                     ByteView payload, const Authorization& authorization);

// Throws Error(bad_signature) unless the member signed `proof.condition` for the transfer of the verified
// `authorization`. Nothing proves that a transfer has no ConditionProof.
void verify_condition_proof(const Authorization& authorization, const ConditionProof& proof);

}  // namespace lemark
