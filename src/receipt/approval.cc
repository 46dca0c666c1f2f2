#include "receipt/approval.h"

#include "receipt/batch.h"

namespace lemark {

Bytes SignedList::encode_statement(std::string_view origin) const {
  return encode_fields(std::string_view("lemark/approval/v1"), origin, expires_at, request_count, root);
}

void Approval::verify_request(const TransferFields& fields) const try {
  verify_inclusion(compute_approval_leaf(nonce, compute_approved_digest(fields)), offset, list.request_count,
                   proof, list.root);
} catch (const Error& error) {
  throw_error(ErrorCode::bad_signature, "the approval is not for reference {}: {}", fields.reference,
              error.what());
}

Digest compute_approved_digest(const TransferFields& fields) {
  TransferFields undated_fields = fields;
  undated_fields.created_at = 0;
  return compute_transfer_digest(undated_fields);
}

Digest compute_approval_leaf(const ApprovalNonce& nonce, const Digest& approved_digest) {
  return hash_leaf(encode_fields(std::string_view("lemark/approved/v1"), nonce, approved_digest));
}

}  // namespace lemark
