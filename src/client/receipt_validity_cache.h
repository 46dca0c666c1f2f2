#pragma once

#include "client/context.h"

namespace lemark {

// ClientContext::is_receipt_valid for a series of receipts that are delivered together. Most have the
// certificate of the previous one.
class ReceiptValidityCache {
 public:
  explicit ReceiptValidityCache(const ClientContext& context) : context_(context) {}

  bool is_receipt_valid(const Receipt& receipt) {
    const auto& certificate = receipt.get_range().receipts.certificate;
    if (certificate == valid_certificate_) return true;
    if (!context_.is_receipt_valid(receipt)) return false;
    valid_certificate_ = certificate;
    return true;
  }

 private:
  const ClientContext& context_;
  std::shared_ptr<const CommitCertificate> valid_certificate_;
};

}  // namespace lemark
