#pragma once

#include "client/client.h"

namespace lemark {

// What an approver hands to the sender. Its text form is 240 hexadecimal digits.
struct ApprovalToken {
  PublicKey public_key{};
  Signature signature{};
  Timestamp expires_at = 0;
  ApprovalNonce seed{};  // Of the requests' nonces.

  static auto tie_fields(auto& self) {
    return std::tie(self.public_key, self.signature, self.expires_at, self.seed);
  }
};

std::string format_approval_token(const ApprovalToken& token);
// Throws Error(invalid_argument).
ApprovalToken parse_approval_token(std::string_view text);

// The requests that one token approves, in order. The approver and the sender each build the list from their
// own copy of the requests, so the sender cannot pay anything but what the approver has seen.
class ApprovalList {
 public:
  ApprovalList(std::string origin, std::string member)
      : origin_(std::move(origin)), member_(std::move(member)) {}

  // Its created_at and its condition are not approved.
  void add_request(const TransferRequest& request);

  // For the approver. It needs no connection to the ledger.
  ApprovalToken sign_requests(const SigningKey& key, Timestamp expires_at) const;

  // For the sender. Throws Error(invalid_argument) unless `token` is for exactly these requests.
  void accept_token(const ApprovalToken& token);
  // Returns the value for condition.approval of the request at `offset`. Requires accept_token.
  SharedApproval build_approval(size_t offset) const;

 private:
  MerkleTree build_tree(const ApprovalNonce& seed) const;

  std::string origin_;
  std::string member_;
  std::vector<Digest> digests_;
  std::optional<ApprovalToken> token_;
  MerkleTree tree_;
  SignedList list_;
};

// Gives each of `requests` its approval, or throws as ApprovalList::accept_token does.
void attach_approvals(const Client& sender, const ApprovalToken& token,
                      std::span<TransferRequest* const> requests);

}  // namespace lemark
