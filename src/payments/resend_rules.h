#pragma once

// Pure functions that decide whether an ISO 20022 transaction repeats a payment, and what its answer is.
// docs/payment-files.md states the rules.

#include <span>

#include "payments/message_summary.h"

namespace lemark {

// A transaction that the ledger has, as an entry or as the record of a marker.
struct RecordedPayment {
  // Its created_at is the later of the transaction's own and the ledger time of `index`.
  PaymentTransaction transaction;
  std::string ledger_reference;  // Normalized. Of the entry, or of the record's payment.
  LogIndex index = 0;            // Of the entry or the marker.
  LogIndex original_index = 0;   // Of the entry that a duplicate repeats, or 0.
  bool is_marker_record = false;
  bool is_rejected = false;
  bool is_identified = false;  // The entry has signed an identity that is not ambiguous.
};

RecordedPayment describe_marker_record(const MarkerRecord& record, LogIndex index, Timestamp ledger_time);

// One lookup in the index of fingerprints.
struct PaymentProbe {
  Fingerprint fingerprint;
  ShortDigest message_key = 0;  // If not 0, selects the payments of that MsgId.
  bool is_flagged_only = false;

  bool finds_identity(const PaymentIdentity& identity) const;
  bool finds_transaction(const PaymentTransaction& transaction) const;

  bool operator==(const PaymentProbe&) const = default;
  template <typename State>
  friend State AbslHashValue(State state,
                             const PaymentProbe& probe) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), probe.fingerprint.value, probe.message_key);
  }
};

// Returns the lookups that find every payment which can affect find_original for `transaction`.
std::vector<PaymentProbe> list_payment_probes(const PaymentTransaction& transaction);

// True if `candidate` is another transaction of the message of `transaction`, and so another payment.
bool is_sibling(const PaymentTransaction& transaction, const MessageSummary& message,
                const RecordedPayment& candidate);

// Returns the candidate that `transaction`, whose reference has no entry, may repeat, or nullptr if it is a
// new payment. `candidates` has the results of list_payment_probes in any order, without siblings.
//
// duplicate_of is then the first entry of a marker record's ledger_reference, or else the result's index.
// While that entry is a duplicate, it is its original_index.
const RecordedPayment* find_original(const PaymentTransaction& transaction,
                                     std::span<const RecordedPayment* const> candidates);

// True if `resend` and `original`, which have different references, are certainly one payment.
bool is_certain_resend(const TransactionKeys& resend, const TransactionKeys& original);

// True if `request` is the transaction of `first_use`, the first entry of its reference. Otherwise it gets
// AM05.
bool repeats_first_use(const PaymentTransaction& request, const TransactionKeys& first_use);

// True if the entry `duplicate` has the status of `original`, the entry at its original_index, as a replay.
// Otherwise it has AM05.
bool is_replay_of_original(const RecordedPayment& duplicate, const RecordedPayment& original);

}  // namespace lemark
