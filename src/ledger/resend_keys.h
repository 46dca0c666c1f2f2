#pragma once

// From format version 5 on, execution relates a payment to its resends although one of them has no identity,
// or although the resend has no flag and another MsgId. These are the keys of those rules. Thread-safe.

#include <absl/container/inlined_vector.h>

#include <memory>

#include "ledger/plain_payment.h"

namespace lemark {

// The identifiers of a plain payment. An empty value stands for one that ElementScanner cannot read.
struct PlainIdentifiers {
  ShortDigest message_key = 0;
  ShortDigest transaction_id_key = 0;
  std::optional<ShortDigest> end_to_end_id;
  std::optional<ShortDigest> instruction_id;
  bool has_message_id = false;  // The MsgId is readable, and no placeholder.
};

// Keys of the matching horizon, for a plain payment, or one with a search or a non-ASCII identifier.
struct RecentPaymentKeys {
  using KeyList = absl::InlinedVector<uint64_t, 3>;

  KeyList recorded_keys;  // Each gets a use with the ledger time once the payment is accepted.
  // A use after its search outdates that search. A plain payment is refused after any use.
  KeyList related_keys;
  // The others are only for a plain payment.
  uint64_t transaction_id_key = 0;  // That of the fingerprint of its TxId, or 0.
  // Every flagged payment with its debtor account and amount records this key together with its other keys.
  // So without a use of it, none of compute_flagged_resend_keys has a use.
  uint64_t flagged_amount_key = 0;
  PlainIdentifiers identifiers;
};

// The keys of the flagged payments whose original a plain payment can be.
struct FlaggedResendKeys {
  std::vector<uint64_t> related_keys;  // The plain payment is refused after any use of these.
  std::vector<uint64_t> timed_keys;    // It is refused after a use of these, unless it was created later.
};

constexpr Timestamp flagged_key_period = uint64_t{86'400} * 1'000'000;  // One day.

struct ResendKeys {
  // These two are set with has_transaction_id, and cover the TxId, the amount and the settlement date.
  PermanentKey dated_key;  // In KeySet::names, for an identity. It also covers the values.
  // In KeySet::flags. A plain payment stores it, and a flagged one stores compute_flagged_key().
  PermanentKey plain_key;
  PermanentKey flagged_key;  // For a plain payment, compute_flagged_key() of its created_at.
  // In the matching horizon, for an identity. It covers the MsgId and the TxId, and is 0 without either.
  uint64_t message_transaction_key = 0;
  std::shared_ptr<const RecentPaymentKeys> recent_keys;
  bool has_transaction_id = false;
  bool has_settlement_date = false;

  // Without a settlement date, the key stops only the plain payments of the day of `created_at`.
  PermanentKey compute_flagged_key(Timestamp created_at) const {
    const uint64_t day_number = has_settlement_date ? 0 : created_at / flagged_key_period;
    return {~plain_key.high ^ (day_number << 32), plain_key.low};
  }
};

// `item` has an identity.
ResendKeys compute_identity_resend_keys(const BatchItem& item);
// `message_key` is the scan_plain_payment of `item`.
ResendKeys compute_plain_resend_keys(const BatchItem& item, ShortDigest message_key);
FlaggedResendKeys compute_flagged_resend_keys(const TransferFields& fields,
                                              const PlainIdentifiers& identifiers);

}  // namespace lemark
