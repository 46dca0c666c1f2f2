#pragma once

// Reads the ISO 20022 message that a transfer has as its payload.

#include "tools/payments/instruction.h"
#include "tools/payments/xml_tree.h"

namespace lemark {

// A pacs.008 or pacs.009 message with one transaction.
class PaymentPayload {
 public:
  // Throws Error(invalid_argument) for any other payload.
  explicit PaymentPayload(std::string_view payload);
  PaymentPayload(const PaymentPayload&) = delete;
  PaymentPayload& operator=(const PaymentPayload&) = delete;

  const XmlNode& get_message() const { return *message_; }
  const XmlNode& get_transaction() const { return *transaction_; }

 private:
  XmlTree tree_;
  const XmlNode* message_ = nullptr;
  const XmlNode* transaction_ = nullptr;
};

// True if `instruction` differs from `original_payload` only in what a resend may change: the group header,
// the version, the formatting, and the identifiers and priorities of one transmission. The caller compares
// the fields of the two transfers.
bool has_equivalent_payload(const PaymentInstruction& instruction, std::string_view original_payload);

}  // namespace lemark
