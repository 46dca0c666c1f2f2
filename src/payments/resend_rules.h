#pragma once

// Pure functions that decide whether an ISO 20022 transaction repeats a payment, and what its answer is.
// docs/payment-files.md states the rules.

#include <span>

#include "payments/message_summary.h"

namespace lemark {

// The deadline of a hold that has refused a transaction although its sender had confirmed it. The same
// confirmation must not cover that refusal when it is repeated. Execution ignores the deadline of a hold.
constexpr Timestamp confirmed_refusal_deadline = 1;

// One attempt to pay a transaction: an entry, the record of a marker, or the one that is being sent.
struct RecordedPayment {
  PaymentTransaction transaction;
  std::string ledger_reference;     // Normalized. Of the entry, or of the record's payment.
  EntryId id{.index = UINT64_MAX};  // Of the entry or the marker.
  Timestamp created_at = 0;
  ShortDigest message_digest = 0;   // 0 if no identity has it.
  LogIndex original_index = 0;      // Of the entry that a duplicate repeats, or 0.
  ShortDigest original_digest = 0;  // The message_digest of that entry. Only a search sets it.
  bool is_marker_record = false;
  bool is_hold = false;
  // At once. How a queued payment ends must not decide between a replay and AM05, which are final.
  bool is_rejected = false;
  bool has_ended_unpaid = false;      // It has left the queue without settling. Only a search sets it.
  bool has_unpaid_original = false;   // The entry at original_index has not paid. Only a search sets it.
  bool follows_confirmation = false;  // A hold with confirmed_refusal_deadline.
  bool is_identified = false;         // It has signed an identity that is not ambiguous, and is no hold.
  // A payment message that is not one readable transaction. `transaction` has no keys.
  bool is_unreadable = false;
  // With is_unreadable, the result of list_payload_transactions. If it is empty, every attempt matches.
  std::vector<PaymentTransaction> payload_transactions;

  // The hold of an attempt that had no original. It stops nothing by itself.
  bool is_unpaid_hold() const { return is_hold && original_index == 0; }
};

RecordedPayment describe_marker_record(const MarkerRecord& record, EntryId id);

// One lookup in the index of fingerprints.
struct PaymentProbe {
  Fingerprint fingerprint;
  ShortDigest message_key = 0;  // If not 0, selects the payments of that MsgId.
  bool is_flagged_only = false;
  bool is_plain = false;  // `fingerprint` is one of compute_plain_fingerprint, which no transaction has.

  bool finds_identity(const PaymentIdentity& identity) const;
  bool finds_transaction(const PaymentTransaction& transaction) const;

  bool operator==(const PaymentProbe&) const = default;
  template <typename State>
  friend State AbslHashValue(State state,
                             const PaymentProbe& probe) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), probe.fingerprint.value, probe.message_key);
  }
};

// Returns the lookups that find every payment which `transaction` may repeat.
std::vector<PaymentProbe> list_payment_probes(const PaymentTransaction& transaction);

// A transaction with more links is refused, which bounds the time and the memory of its search.
constexpr size_t max_linked_hold_count = 64;

// A refusal names this many further matches.
constexpr size_t max_named_match_count = 8;

struct PaymentLinks {
  const RecordedPayment* original = nullptr;  // The best candidate that the attempt may repeat.
  // The latest matches that are paid or open, newest first. It has two more than a refusal names, so that it
  // shows whether others exist beside `original`.
  std::vector<const RecordedPayment*> paid_matches;
  // The other attempts of the same payment. The attempt also repeats whatever one of them repeats.
  std::vector<const RecordedPayment*> unpaid_holds;
  bool is_late_original = false;  // The attempt is unflagged, and `original` has another MsgId.
  // No flag, MsgId or reference connects the two, so the attempt may be a new payment, and is never a replay.
  // Any other match takes precedence.
  bool is_unannounced = false;
};

// Compares `attempt` with the results of list_payment_probes, in any order and without its siblings. A result
// with is_late_original must be confirmed with the results for a flagged `attempt`.
// `window_length` is that of the duplicate window.
//
// duplicate_of is then the first entry of a marker record's ledger_reference, or else the original's index.
// While that entry is a duplicate, it is its original_index.
PaymentLinks find_links(const RecordedPayment& attempt, std::span<const RecordedPayment* const> candidates,
                        Timestamp window_length = UINT64_MAX);

// True if `request` is the transaction of `first_use`, the first entry of its reference. Otherwise it gets
// AM05.
bool repeats_first_use(const PaymentTransaction& request, const TransactionKeys& first_use);

// True if `duplicate` has the status of `original`, the entry at its duplicate_of, as a replay. Otherwise it
// has AM05.
bool is_replay_of_original(const RecordedPayment& duplicate, const RecordedPayment& original);

}  // namespace lemark
