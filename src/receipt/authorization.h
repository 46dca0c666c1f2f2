#pragma once

#include "receipt/configuration_history.h"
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

  static auto tie_fields(auto& self) {
    return std::tie(self.public_key, self.signature, self.transfer_count, self.offset, self.batch_root,
                    self.proof);
  }
};

Authorization build_authorization(const SignedBatch& batch, size_t offset);

// Returns the latest configuration in which the member has `key`, or nullptr.
const Configuration* find_configuration_with_key(const ConfigurationHistory& history,
                                                 std::string_view member_name, const PublicKey& key);

// Throws Error(bad_signature) unless `payload` is that of `transfer`, and `authorization` is the signature
// that the leaf commits to, under a key that the member had in some configuration of `history`.
void verify_authorization(const ConfigurationHistory& history, const TransferBody& transfer, ByteView payload,
                          const Authorization& authorization);

// Throws Error(bad_signature) unless the member signed `proof.condition` for the transfer of the verified
// `authorization`. Nothing proves that a transfer has no ConditionProof.
void verify_condition_proof(const Authorization& authorization, const ConditionProof& proof);

}  // namespace lemark
