#pragma once

#include <vector>

#include "ledger/message_marker.h"

namespace lemark {

// What the rules for resends read of one ISO 20022 transaction.
struct PaymentTransaction {
  std::string reference;  // Normalized.
  TransactionKeys keys;
  bool is_flagged = false;
};

// Equal transactions of one message are separate payments, unless they also share a TxId or an InstrId. So
// the identity of each depends on the whole message. This class summarizes a message in at most 56 bytes per
// transaction, whatever their order.
class MessageSummary {
 public:
  // All transactions have one message_key.
  void add_transaction(std::string_view reference, const TransactionKeys& keys);
  // Ends add_transaction, and precedes the other methods, which are then thread-safe.
  void finish_message();

  // A repeated transaction has a message_digest of its own, so that execution compares it with its copies.
  PaymentIdentity create_identity(const PaymentTransaction& transaction) const;
  size_t get_transaction_count() const { return transaction_digests_.size(); }
  // True if another transaction of the message has the values of `keys`, and its TxId or its InstrId.
  bool is_repeated(const TransactionKeys& keys) const;
  // True if a transaction of the message has the reference and the fingerprints of `transaction`.
  bool contains_transaction(const PaymentTransaction& transaction) const;
  // The same, but the InstrId may differ.
  bool contains_renumbered_transaction(const PaymentTransaction& transaction) const;

 private:
  ShortDigest message_key_ = 0;
  ShortDigest digest_ = 0;  // Not 0 after finish_message.
  std::vector<ShortDigest> transaction_digests_;
  std::vector<ShortDigest> renumbered_digests_;  // Without the instruction_key.
  // The fingerprints and the copy keys. After finish_message, only those that occur twice.
  std::vector<ShortDigest> repeated_keys_;
};

}  // namespace lemark
