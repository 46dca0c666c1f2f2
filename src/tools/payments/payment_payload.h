#pragma once

// Reads the ISO 20022 message that a transfer has as its payload.

#include "client/transfer_page.h"
#include "io/checksum.h"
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

// If this holds, equivalent payloads name the same creditor, whichever member has its BIC at present.
bool has_same_instructed_agent(std::string_view payload, std::string_view original_payload);

// A hash that is the same in every process and release, so that it can be stored.
int64_t compute_stable_key(const auto&... fields) {
  uint64_t key = 0;
  ((key = compute_checksum(to_byte_view(fields), key)), ...);
  return static_cast<int64_t>(key);
}

inline int64_t compute_payload_key(const Digest& payload_digest) {
  return static_cast<int64_t>(compute_checksum(payload_digest));
}

// Throws Error(invalid_argument) unless the payload is that of a PaymentPayload.
TransactionKeys compute_transaction_keys(const TransferRequest& transfer);
// Returns nothing for any other payload.
std::optional<TransactionKeys> find_transaction_keys(const SignedTransfer& transfer);

// True if the transaction of `transfer` has another UETR, or else TxId, than its entry's reference. Throws as
// compute_transaction_keys does.
bool has_other_reference(const SignedTransfer& transfer);

// True if the UETR in the payload is `reference`. `transfer` must have a TransactionKeys.
bool has_uetr(const SignedTransfer& transfer, std::string_view reference);

// Compares the TxIds if both have one, and otherwise InstrId and EndToEndId.
bool has_same_identifiers(const TransactionKeys& left, const TransactionKeys& right);
// True if two payments under different references are certainly one.
bool is_same_payment(const TransactionKeys& left, const TransactionKeys& right);

}  // namespace lemark
