#pragma once

// A second key's consent to a list of requests, such as a payment file. It signs the root of a Merkle tree of
// them, so one short token approves a list of any length. docs/formats.md has the encodings.

#include <memory>

#include "crypto/signature.h"
#include "receipt/merkle.h"

namespace lemark {

struct TransferFields;

using ApprovalNonce = std::array<uint8_t, 16>;
constexpr size_t max_approval_proof_length = 32;
constexpr size_t max_approval_bytes = 164 + max_approval_proof_length * sizeof(Digest);

// What an approver signs for one list.
struct SignedList {
  PublicKey public_key{};
  Signature signature{};
  Timestamp expires_at = 0;  // The latest ledger time at which a request can use it.
  uint32_t request_count = 0;
  Digest root{};

  Bytes encode_statement(std::string_view origin) const;
  bool operator==(const SignedList&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.public_key, self.signature, self.expires_at, self.request_count, self.root);
  }
};

// Shows that one request is in a signed list, and discloses no other.
struct Approval {
  SignedList list;
  uint32_t offset = 0;
  ApprovalNonce nonce{};
  MerkleProof proof;

  // Throws Error(bad_signature) unless `fields` are those of the request. It does not verify the signature.
  void verify_request(const TransferFields& fields) const;
  bool operator==(const Approval&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.list, self.offset, self.nonce, self.proof); }
};

// An optional Approval that is compared by value, and costs a transfer without one only a null pointer.
class SharedApproval {
 public:
  SharedApproval() = default;
  explicit SharedApproval(Approval approval) : value_(std::make_shared<Approval>(std::move(approval))) {}

  explicit operator bool() const { return value_ != nullptr; }
  const Approval& operator*() const { return *value_; }
  const Approval* operator->() const { return value_.get(); }
  bool operator==(const SharedApproval& other) const {
    return value_ == other.value_ || (value_ && other.value_ && *value_ == *other.value_);
  }

 private:
  std::shared_ptr<const Approval> value_;
};

// It omits created_at, which a sender may choose later. An approved request is checked instead, so its
// reference executes at most once.
Digest compute_approved_digest(const TransferFields& fields);
Digest compute_approval_leaf(const ApprovalNonce& nonce, const Digest& approved_digest);

}  // namespace lemark
