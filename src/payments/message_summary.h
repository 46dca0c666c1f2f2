#pragma once

#include <vector>

#include "ledger/message_marker.h"

namespace lemark {

// What the rules for resends read of one ISO 20022 transaction.
struct PaymentTransaction {
  std::string reference;  // Normalized.
  TransactionKeys keys;
  bool is_flagged = false;
  Timestamp created_at = 0;
};

// Equal transactions of one message are separate payments, so the identity of each depends on the whole
// message. This class summarizes a message in at most 32 bytes per transaction, whatever their order.
class MessageSummary {
 public:
  // All transactions have one message_key.
  void add_transaction(std::string_view reference, const TransactionKeys& keys);
  // Ends add_transaction, and precedes the other methods, which are then thread-safe.
  void finish_message();

  PaymentIdentity create_identity(const TransactionKeys& keys, bool is_flagged) const;
  size_t get_transaction_count() const { return transaction_digests_.size(); }
  // True if each fingerprint of `keys` occurs twice in the message.
  bool is_ambiguous(const TransactionKeys& keys) const;
  // True if a transaction of the message has `reference` and the fingerprints of `keys`.
  bool contains_transaction(std::string_view reference, const TransactionKeys& keys) const;

 private:
  ShortDigest message_key_ = 0;
  ShortDigest digest_ = 0;  // Not 0 after finish_message.
  std::vector<ShortDigest> transaction_digests_;
  std::vector<ShortDigest> fingerprints_;  // After finish_message, only the repeated ones.
};

}  // namespace lemark
