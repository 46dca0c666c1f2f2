#pragma once

// Member-signed batches of transfers.
//
// Encoding: u8 version, member, public key, signature, u32 count, each Transfer, from version 2 on a salt
// seed, in version 3 a BatchCondition, and in version 4 an optional StreamPosition and each
// TransferCondition. Transfer digest: hash_leaf of the fields "lemark/transfer/v1" and TransferFields. Tree:
// the transfer digests. From version 2 on, a salt follows each, so that no proof allows guessing a transfer.
// The salts cover what follows the seed. Signed message: the fields "lemark/batch/v1", origin, member, u32
// tree size, root. Signature commitment: SHA-256 of "lemark/signature/v1", public key, u32 tree size, root,
// signature.

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "crypto/hash.h"
#include "crypto/signature.h"
#include "operations/request.h"
#include "receipt/format_version.h"
#include "receipt/payment_identity.h"

namespace lemark {

constexpr size_t max_batch_transfer_count = 1024;
constexpr size_t max_payload_bytes = size_t{60} * 1024;
constexpr size_t max_batch_bytes = size_t{2} << 20;
constexpr size_t max_condition_bytes = 87;  // Of one encoded TransferCondition.

// What a member authorises: a transfer with its payload replaced by the payload's SHA-256.
struct TransferFields {
  std::string_view member;
  Operation operation = Operation::transfer;
  std::string_view reference;
  Timestamp created_at = 0;
  std::string_view debtor_account;
  std::string_view creditor_account;
  uint64_t amount_minor = 0;
  std::string_view currency;
  Digest payload_digest{};

  bool operator==(const TransferFields&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.member, self.operation, self.reference, self.created_at, self.debtor_account,
                    self.creditor_account, self.amount_minor, self.currency, self.payload_digest);
  }
};

struct BatchItem {
  TransferFields fields;
  ByteView payload;
  Digest transfer_digest{};
  TransferCondition condition;  // In version 3 it has only is_checked, as in BatchCondition.
};

using SaltSeed = std::array<uint8_t, 16>;

// The member states that no entry with a ledger time before `check_time` has used the reference of a checked
// transfer. Execution retains a checked transfer's reference from the ledger time of its entry, and executes
// the batch only while `check_time` is in the duplicate window. So it meets each later use that was checked.
struct BatchCondition {
  Timestamp check_time = 0;
  std::vector<bool> is_checked;  // One per transfer.
};

// The preimage of one transfer's salt in a batch of version 4. It discloses no other salt.
struct ConditionProof {
  SaltSeed nonce{};
  std::optional<StreamPosition> stream;
  TransferCondition condition;

  Digest compute_salt() const;
  static auto tie_fields(auto& self) { return std::tie(self.nonce, self.stream, self.condition); }
};

// A parsed batch. Every view points into `encoded`.
struct SignedBatch {
  SharedBytes encoded;
  std::string_view member;
  PublicKey public_key{};  // Execution checks that it is the member's current key.
  Signature signature{};
  std::vector<BatchItem> items;
  std::optional<SaltSeed> salt_seed;
  std::optional<Timestamp> check_time;  // As in BatchCondition.
  std::optional<StreamPosition> stream;
  bool has_conditions = false;           // It has version 4.
  bool may_have_reference_list = false;  // It spares the replica thread a scan of all items.
  uint32_t rules_version = 1;            // The first that has each of its operations and options.
  uint32_t tree_size = 0;
  Digest root{};
  Digest signature_commitment{};

  FormatVersion get_version() const {
    if (has_conditions) return format_version_4;
    if (check_time) return guarded_format_version;
    return salt_seed ? salted_format_version : initial_format_version;
  }
};
using SharedBatch = std::shared_ptr<const SignedBatch>;

// Throws Error(invalid_argument) if a field breaks a syntax or size limit.
void validate_transfer(const Transfer& transfer);
// The same for a transfer with its condition.
void validate_transfer(const Transfer& transfer, const TransferCondition& condition);
Digest compute_transfer_digest(const TransferFields& fields);
// Distinguishes the transfers of one identity. A member that constructs a collision between two of
// its own transfers only gets the second treated as a retry, which moves no money.
uint64_t get_content_tag(const Digest& transfer_digest);
// The leaf hashes of the batch's tree.
std::vector<Digest> compute_tree_leaves(const SignedBatch& batch);
// Returns nothing unless `batch` has version 4.
std::optional<ConditionProof> build_condition_proof(const SignedBatch& batch, size_t offset);
// The message that a member signs.
Bytes encode_batch_statement(std::string_view origin, std::string_view member, uint32_t tree_size,
                             const Digest& root);
Digest compute_signature_commitment(const PublicKey& public_key, uint32_t tree_size, const Digest& root,
                                    const Signature& signature);

// Encodes a batch one transfer at a time.
class BatchBuilder {
 public:
  // `reserved_bytes` is the expected size of the encoded transfers.
  BatchBuilder(std::string_view member, size_t reserved_bytes);

  // Copies `transfer`, which must have passed validate_transfer.
  void add_transfer(const Transfer& transfer, const TransferCondition& condition = {});
  // Keeps the transfers for which `should_remove` returns false. It is called once for each, in order.
  void remove_transfers(const std::function<bool(const Transfer&, const TransferCondition&)>& should_remove);
  // `format_version` is the latest that the ledger accepts. From 4 on, the batch has version 4.
  // Below 4, `stream` is omitted, and a condition throws Error(invalid_argument).
  // `salt_seed` replaces the random one, for repeatable simulations.
  SharedBatch sign_batch(std::string_view origin, const SigningKey& key, FormatVersion format_version,
                         const std::optional<StreamPosition>& stream = {},
                         const std::optional<SaltSeed>& salt_seed = {}) &&;
  // Returns a batch of version 3.
  SharedBatch sign_batch(std::string_view origin, const SigningKey& key, const BatchCondition& condition) &&;

 private:
  Bytes encoded_;
  Bytes encoded_conditions_;
  bool has_conditions_ = false;
  size_t key_offset_ = 0;
  uint32_t transfer_count_ = 0;
};

SharedBatch sign_batch(std::string_view origin, std::string_view member, const SigningKey& key,
                       std::span<const Transfer> transfers,
                       FormatVersion format_version = max_format_version);
// Validates every transfer and computes the digests, without checking the signature.
SharedBatch parse_batch(SharedBytes encoded);
// Throws Error(bad_signature) unless batch.public_key signed the batch for `origin`.
void verify_batch_signature(std::string_view origin, const SignedBatch& batch);

}  // namespace lemark
