#pragma once

// Reads the pacs.004, camt.056 or camt.029 message that a request has as its payload.

#include "client/transfer_page.h"

namespace lemark {

// A message with one transaction, which names a payment by identifiers. A placeholder is no identifier.
class RelatedPayload {
 public:
  // Throws Error(invalid_argument) for any other payload, or if an identifier's element is repeated.
  explicit RelatedPayload(std::string_view payload);

  // True if OrgnlTxId, which payments can share, is the only identifier of the original.
  bool names_only_transaction_id() const;

  // True if the reference of `payment` shows that it has each identifier, so its payload need not be read.
  bool names_only_reference(const Receipt& payment) const;
  // True if `payment` has each identifier. Without a pacs.008 or pacs.009, it only has its reference and ID.
  bool names_payment(const SignedTransfer& payment) const;
  // Requires that both have one reference. True if this is `earlier` again, perhaps with another header.
  bool is_resend_of(const RelatedPayload& earlier) const;

 private:
  struct Identifier {
    std::string_view path;  // In the payment's message, or else in its transaction.
    std::string value;
    bool operator==(const Identifier&) const = default;
  };

  std::vector<Identifier> identifiers_;
  std::string message_id_;
  bool has_transaction_id_ = false;  // RtrId, CxlId or CxlStsId.
  std::string statement_;            // All that follows the header of a camt.056 or camt.029.
};

}  // namespace lemark
