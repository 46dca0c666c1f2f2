#include "payments/resend_rules.h"

#include "api/reference.h"

namespace lemark {
namespace {

using Candidates = std::span<const RecordedPayment* const>;

bool has_same_message(const TransactionKeys& left, const TransactionKeys& right) {
  return left.message_key != 0 && left.message_key == right.message_key;
}

bool has_same_transaction_id(const TransactionKeys& left, const TransactionKeys& right) {
  return left.transaction_id_key != 0 && left.transaction_id_key == right.transaction_id_key;
}

bool has_two_transaction_ids(const TransactionKeys& left, const TransactionKeys& right) {
  return left.transaction_id_key != 0 && right.transaction_id_key != 0;
}

// value_key omits InstdAgt. A BIC resolves to another member after a branch has been admitted, or --bic has
// changed.
bool has_same_values_and_creditor(const TransactionKeys& left, const TransactionKeys& right) {
  return left.value_key == right.value_key &&
         (left.creditor_key == right.creditor_key || left.instructed_agent_key == right.instructed_agent_key);
}

bool may_repeat_payment(const TransactionKeys& keys, const TransactionKeys& earlier, bool is_flagged) {
  const bool is_same_message = has_same_message(keys, earlier);
  if (!is_same_message && !is_flagged) return false;
  if (has_same_transaction_id(keys, earlier)) return true;
  const bool has_same_instruction = keys.instruction_key == earlier.instruction_key;
  const bool has_instruction = keys.has_instruction_id || keys.has_end_to_end_id;
  if (keys.has_placeholder_message_id && !is_flagged && (has_instruction || keys.transaction_id_key != 0))
    return !has_two_transaction_ids(keys, earlier) && has_same_instruction && has_instruction;
  if (has_two_transaction_ids(keys, earlier)) {
    return has_same_instruction && keys.value_key == earlier.value_key && keys.date_key == earlier.date_key &&
           (keys.has_instruction_id || (is_flagged && is_same_message));
  }
  if (keys.value_key == earlier.value_key) return true;
  return has_same_instruction &&
         (keys.has_instruction_id ||
          (is_same_message && (keys.has_end_to_end_id || keys.creditor_key == earlier.creditor_key)));
}

// Recognises an unflagged transaction that may be the original of a flagged payment which has overtaken it.
class LateOriginalRule {
 public:
  LateOriginalRule(const PaymentTransaction& transaction, Candidates candidates) : transaction_(transaction) {
    if (transaction.is_flagged) return;
    std::ranges::copy_if(candidates, std::back_inserter(other_uses_), [&](const RecordedPayment* other) {
      const TransactionKeys& keys = other->transaction.keys;
      return !other->transaction.is_flagged && has_same_transaction_id(keys, transaction.keys) &&
             keys.message_key != transaction.keys.message_key;
    });
  }

  bool applies_to_payment(const RecordedPayment& payment) const {
    const PaymentTransaction& flagged = payment.transaction;
    // An import entry is a duplicate that has the identity of its original.
    const bool is_import = payment.ledger_reference.starts_with(marker_reference_prefix);
    if (!flagged.is_flagged || (payment.original_index != 0 && !is_import) ||
        (payment.is_marker_record && flagged.reference != payment.ledger_reference))
      return false;
    if (transaction_.created_at <= flagged.created_at) return true;
    bool is_transaction_id_reused = false;
    for (const RecordedPayment* other : other_uses_) {
      if (other->transaction.keys.message_key == flagged.keys.message_key) continue;
      // The payment has had its original. Otherwise a recurring one without dates would never pay again.
      if (other->original_index == payment.index && is_replay_of_original(*other, payment)) return false;
      is_transaction_id_reused = !is_certain_resend(transaction_.keys, flagged.keys);
    }
    return has_same_transaction_id(transaction_.keys, flagged.keys) &&
           transaction_.keys.creditor_key == flagged.keys.creditor_key && !is_transaction_id_reused;
  }

 private:
  const PaymentTransaction& transaction_;
  std::vector<const RecordedPayment*> other_uses_;  // Of the TxId, in unflagged messages with other MsgIds.
};

}  // namespace

RecordedPayment describe_marker_record(const MarkerRecord& record, LogIndex index, Timestamp ledger_time) {
  return {.transaction = {normalize_reference(record.reference), record.keys,
                          record.get_identity().is_flagged, std::max(record.created_at, ledger_time)},
          .ledger_reference = normalize_reference(record.ledger_reference),
          .index = index,
          .is_marker_record = true};
}

bool PaymentProbe::finds_identity(const PaymentIdentity& identity) const {
  return (message_key == 0 || message_key == identity.message_key) &&
         (!is_flagged_only || identity.is_flagged) &&
         std::ranges::any_of(identity.fingerprints,
                             std::bind_front(&Fingerprint::collides_with, fingerprint));
}

bool PaymentProbe::finds_transaction(const PaymentTransaction& transaction) const {
  return finds_identity({.message_key = static_cast<ShortDigest>(transaction.keys.message_key),
                         .is_flagged = transaction.is_flagged,
                         .fingerprints = list_fingerprints(transaction.keys, transaction.is_flagged)});
}

// Many payments share an amount and lack identifiers, so each lookup is as narrow as may_repeat_payment
// allows.
std::vector<PaymentProbe> list_payment_probes(const PaymentTransaction& transaction) {
  const TransactionKeys& keys = transaction.keys;
  const auto message_key = static_cast<ShortDigest>(keys.message_key);
  std::vector<PaymentProbe> probes;
  for (const Fingerprint& fingerprint : list_fingerprints(keys, transaction.is_flagged)) {
    if (fingerprint.kind == FingerprintKind::transaction_id) {
      probes.push_back({fingerprint});
      continue;
    }
    if (fingerprint.kind == FingerprintKind::values || keys.has_instruction_id) {
      PaymentProbe& probe = probes.emplace_back(PaymentProbe{fingerprint, 0, !transaction.is_flagged});
      probe.fingerprint.is_weak = fingerprint.kind == FingerprintKind::values && keys.transaction_id_key != 0;
      if (probe == PaymentProbe{fingerprint}) continue;
    }
    if (message_key != 0) probes.push_back({fingerprint, message_key});
  }
  return probes;
}

bool is_sibling(const PaymentTransaction& transaction, const MessageSummary& message,
                const RecordedPayment& candidate) {
  return candidate.transaction.reference != transaction.reference &&
         message.contains_transaction(candidate.transaction.reference, candidate.transaction.keys);
}

const RecordedPayment* find_original(const PaymentTransaction& transaction, Candidates candidates) {
  // The reference of a marker's record can pay once, even after the record has stopped a resend.
  std::vector<LogIndex> own_marker_indexes;
  for (const RecordedPayment* candidate : candidates) {
    if (candidate->is_marker_record && candidate->ledger_reference == transaction.reference)
      own_marker_indexes.push_back(candidate->index);
  }
  const LateOriginalRule late_original_rule(transaction, candidates);
  const auto is_match = [&](const RecordedPayment& candidate) {
    if (candidate.ledger_reference == transaction.reference ||
        std::ranges::count(own_marker_indexes, candidate.original_index) > 0)
      return false;
    return candidate.transaction.reference == transaction.reference ||
           may_repeat_payment(transaction.keys, candidate.transaction.keys,
                              transaction.is_flagged || late_original_rule.applies_to_payment(candidate));
  };
  const auto compute_rank = [&](const RecordedPayment& candidate) {
    const TransactionKeys& keys = candidate.transaction.keys;
    return std::tuple(!is_certain_resend(transaction.keys, keys), !has_same_message(transaction.keys, keys),
                      candidate.is_rejected, candidate.index);
  };
  const RecordedPayment* original = nullptr;
  std::tuple<bool, bool, bool, LogIndex> best_rank;
  for (const RecordedPayment* candidate : candidates) {
    const auto rank = compute_rank(*candidate);
    if ((original != nullptr && rank >= best_rank) || !is_match(*candidate)) continue;
    original = candidate;
    best_rank = rank;
  }
  return original;
}

// A recurring payment can repeat everything but its dates, and a resend can have a new InstrId.
bool is_certain_resend(const TransactionKeys& resend, const TransactionKeys& original) {
  if (!has_same_values_and_creditor(resend, original) || resend.date_key != original.date_key) return false;
  if (has_two_transaction_ids(resend, original)) return has_same_transaction_id(resend, original);
  return resend.instruction_key == original.instruction_key &&
         (resend.has_instruction_id || resend.has_end_to_end_id);
}

// A UETR or a flag says that a payment with a new date is the same one. A TxId alone can be that of a
// recurring payment.
bool repeats_first_use(const PaymentTransaction& request, const TransactionKeys& first_use) {
  return has_same_values_and_creditor(request.keys, first_use) &&
         (request.is_flagged || is_uuid(request.reference) || request.keys.date_key == first_use.date_key);
}

bool is_replay_of_original(const RecordedPayment& duplicate, const RecordedPayment& original) {
  const TransactionKeys& keys = duplicate.transaction.keys;
  const TransactionKeys& original_keys = original.transaction.keys;
  return duplicate.is_identified && original.is_identified && original.original_index == 0 &&
         is_certain_resend(keys, original_keys) &&
         (duplicate.transaction.is_flagged || has_same_message(keys, original_keys) ||
          has_same_transaction_id(keys, original_keys));
}

}  // namespace lemark
