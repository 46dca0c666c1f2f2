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

// What identifies a transaction apart from its UETR, its MsgId and its transfer's fields.
struct PaymentIdentity {
  size_t value_hash = 0;  // Of the values that no resend changes.
  size_t dated_value_hash = 0;
  std::string transaction_id;
  std::string instruction_id;
  bool has_end_to_end_id = false;
};

// Returns nothing unless `payload` is that of a PaymentPayload.
std::optional<PaymentIdentity> find_payment_identity(std::string_view payload);

enum class PaymentMatch : uint8_t { different, uncertain, same };

// Compares two payments that move the same money under different references.
PaymentMatch compare_payments(const PaymentIdentity& left, const PaymentIdentity& right);

}  // namespace lemark
