#include "client/approval_list.h"

#include "api/reference.h"
#include "common/text.h"

namespace lemark {
namespace {

ApprovalNonce derive_approval_nonce(const ApprovalNonce& seed, size_t offset) {
  const Digest digest = compute_sha256(
      {encode_fields(std::string_view("lemark/approval-nonce/v1"), seed, static_cast<uint32_t>(offset))});
  return ByteReader(digest).read_value<ApprovalNonce>();
}

SignedList create_signed_list(const ApprovalToken& token, const MerkleTree& tree) {
  return {token.public_key, token.signature, token.expires_at, static_cast<uint32_t>(tree.get_size()),
          compute_root(tree.get_node_reader(), tree.get_size())};
}

}  // namespace

std::string format_approval_token(const ApprovalToken& token) { return to_hex(encode_fields(token)); }

ApprovalToken parse_approval_token(std::string_view text) try {
  const auto token = decode_value<ApprovalToken>(parse_hex(strip_white_space(text)));
  if (token.expires_at > max_timestamp)
    throw_error(ErrorCode::invalid_argument, "its expiry is after the year 9999");
  return token;
} catch (const Error& error) {
  throw_error(ErrorCode::invalid_argument, "the approval is not the 240 hexadecimal digits of a token: {}",
              error.what());
}

void ApprovalList::add_request(const TransferRequest& request) {
  // The client sends that spelling.
  const std::string reference = normalize_reference(request.reference);
  Transfer transfer = request.get_view();
  transfer.reference = reference;
  validate_transfer(transfer);
  digests_.push_back(compute_approved_digest(make_transfer_fields(member_, transfer)));
}

MerkleTree ApprovalList::build_tree(const ApprovalNonce& seed) const {
  if (digests_.empty() || digests_.size() > UINT32_MAX)
    throw_error(ErrorCode::invalid_argument, "an approval is for {} requests, expected 1 to {}",
                digests_.size(), UINT32_MAX);
  MerkleTree tree;
  for (size_t offset = 0; offset < digests_.size(); ++offset)
    tree.append_leaf_hash(compute_approval_leaf(derive_approval_nonce(seed, offset), digests_[offset]));
  return tree;
}

ApprovalToken ApprovalList::sign_requests(const SigningKey& key, Timestamp expires_at) const {
  ApprovalToken token{.public_key = key.get_public_key(), .expires_at = expires_at};
  fill_random_bytes(token.seed);
  token.signature =
      key.sign_message(create_signed_list(token, build_tree(token.seed)).encode_statement(origin_));
  return token;
}

void ApprovalList::accept_token(const ApprovalToken& token) {
  token_.reset();
  tree_ = build_tree(token.seed);
  list_ = create_signed_list(token, tree_);
  if (!is_signature_valid(token.public_key, list_.encode_statement(origin_), token.signature)) {
    throw_error(ErrorCode::invalid_argument,
                "the approval is not for these {} requests of {}: its approver has seen other references, "
                "accounts, amounts or payloads, or another order",
                digests_.size(), member_);
  }
  token_ = token;
}

SharedApproval ApprovalList::build_approval(size_t offset) const {
  return SharedApproval({list_, static_cast<uint32_t>(offset),
                         derive_approval_nonce(token_.value().seed, offset),
                         build_inclusion_proof(tree_.get_node_reader(), offset, tree_.get_size())});
}

void attach_approvals(const Client& sender, const ApprovalToken& token,
                      std::span<TransferRequest* const> requests) {
  ApprovalList list(sender.get_context().get_configuration()->origin, sender.get_name());
  for (const TransferRequest* request : requests) list.add_request(*request);
  list.accept_token(token);
  for (size_t offset = 0; offset < requests.size(); ++offset)
    requests[offset]->condition.approval = list.build_approval(offset);
}

}  // namespace lemark
