#pragma once

// Reads the ISO 20022 message that a transfer has as its payload.

#include "client/transfer_page.h"
#include "io/checksum.h"
#include "payments/instruction.h"
#include "payments/xml_tree.h"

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
  // True if the payload includes a header or an envelope that marks the message as a possible duplicate.
  bool has_resend_flag() const;

 private:
  XmlTree tree_;
  const XmlNode* message_ = nullptr;
  const XmlNode* transaction_ = nullptr;
};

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
// Returns nothing for any other payload. Sets only the keys, and the reference: the UETR, or else the TxId.
std::optional<PaymentTransaction> parse_payment_transaction(const SignedTransfer& transfer);
// For a payload with any number of messages. The keys have the debtor and the amount of `transfer`, and a
// flag anywhere in the payload applies to all. Returns an empty list unless every transaction is readable.
std::vector<PaymentTransaction> list_payload_transactions(const SignedTransfer& transfer);

bool has_payload(const TransferFields& fields);

// Sets the keys and the message of each ISO 20022 transaction of a whole file.
void assign_identities(std::span<PaymentInstruction> instructions);

}  // namespace lemark
