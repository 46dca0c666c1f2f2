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

// An import entry is a duplicate that has the identity of its original.
bool is_import(const RecordedPayment& payment) {
  return !payment.is_hold && payment.ledger_reference.starts_with(marker_reference_prefix);
}

bool may_be_paid(const RecordedPayment& payment) {
  return (!payment.is_rejected && !payment.has_ended_unpaid) ||
         (is_import(payment) && !payment.has_unpaid_original);
}

void add_paid_match(const RecordedPayment& payment, std::vector<const RecordedPayment*>& matches) {
  const auto is_later = [&](const RecordedPayment* match) { return match->id.index > payment.id.index; };
  if (std::ranges::count(matches, &payment) > 0) return;
  matches.insert(std::ranges::find_if_not(matches, is_later), &payment);
  if (matches.size() > max_named_match_count + 2) matches.pop_back();
}

// A recurring payment can repeat everything but its dates, and a resend can have a new InstrId.
bool is_certain_resend(const TransactionKeys& resend, const TransactionKeys& original) {
  if (!has_same_values_and_creditor(resend, original) || resend.date_key != original.date_key) return false;
  if (has_two_transaction_ids(resend, original)) return has_same_transaction_id(resend, original);
  return resend.instruction_key == original.instruction_key &&
         (resend.has_instruction_id || resend.has_end_to_end_id);
}

// Neither has a flag, and the MsgId is new, so nothing announces a resend. A rejected payment can be reissued
// that way. A recurring one has another settlement date or, without that, follows after the duplicate window.
bool repeats_paid_transaction(const RecordedPayment& attempt, const RecordedPayment& payment,
                              Timestamp window_length) {
  const TransactionKeys& keys = attempt.transaction.keys;
  const TransactionKeys& paid_keys = payment.transaction.keys;
  const auto [earlier_time, later_time] = std::minmax(attempt.created_at, payment.created_at);
  return may_be_paid(payment) && has_same_transaction_id(keys, paid_keys) &&
         keys.value_key == paid_keys.value_key && keys.date_key == paid_keys.date_key &&
         (!keys.lacks_settlement_date || later_time - earlier_time <= window_length);
}

// `payment` can have paid any transaction of its payload, so `attempt` is new only if it differs from all.
bool may_repeat_unreadable_payment(const PaymentTransaction& attempt, const RecordedPayment& payment) {
  const auto may_repeat = [&](const PaymentTransaction& transaction) {
    const TransactionKeys& keys = transaction.keys;
    return transaction.is_flagged || keys.message_key == 0 || has_same_message(attempt.keys, keys) ||
           attempt.reference == transaction.reference ||
           (attempt.keys.date_key == keys.date_key &&
            may_repeat_payment(attempt.keys, keys, /*is_flagged=*/true));
  };
  return attempt.is_flagged || payment.payload_transactions.empty() ||
         std::ranges::any_of(payment.payload_transactions, may_repeat);
}

// Without a TxId or an InstrId, the values identify a transaction.
bool has_same_identifiers(const TransactionKeys& keys, const TransactionKeys& other) {
  if (has_two_transaction_ids(keys, other)) return has_same_transaction_id(keys, other);
  return keys.instruction_key == other.instruction_key &&
         (keys.has_instruction_id || keys.value_key == other.value_key);
}

// True if `payment` is flagged and the ledger had no original of it. That original can arrive at any time and
// with any dates, and no later message can be shown to be it, so the result never changes.
bool has_unseen_original(const RecordedPayment& payment) {
  return payment.transaction.is_flagged && (payment.original_index == 0 || is_import(payment)) &&
         (!payment.is_marker_record || payment.transaction.reference == payment.ledger_reference);
}

}  // namespace

RecordedPayment describe_marker_record(const MarkerRecord& record, EntryId id) {
  return {
      .transaction = {normalize_reference(record.reference), record.keys, record.get_identity().is_flagged},
      .ledger_reference = normalize_reference(record.ledger_reference),
      .id = id,
      .created_at = record.created_at,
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

PaymentLinks find_links(const RecordedPayment& attempt, Candidates candidates, Timestamp window_length) {
  const PaymentTransaction& transaction = attempt.transaction;
  const auto may_repeat = [&](const RecordedPayment& candidate) {
    const TransactionKeys& keys = candidate.transaction.keys;
    // With a flag on either side, the match is symmetric, so the order of arrival does not matter. Without
    // one it is not, and an entry that follows a hold can be its resend.
    return may_repeat_payment(transaction.keys, keys,
                              transaction.is_flagged || has_unseen_original(candidate)) ||
           (attempt.id.index < candidate.id.index &&
            may_repeat_payment(keys, transaction.keys, /*is_flagged=*/false));
  };
  const auto is_own_marker_record = [&](const RecordedPayment& candidate) {
    return candidate.is_marker_record && candidate.ledger_reference == transaction.reference;
  };
  PaymentLinks links;
  // The reference of a marker's record can pay once, even after the record has stopped a resend.
  std::vector<LogIndex> own_marker_indexes;
  for (const RecordedPayment* candidate : candidates) {
    if (is_own_marker_record(*candidate)) own_marker_indexes.push_back(candidate->id.index);
    // A shared EndToEndId alone would link all transactions of a payroll.
    if (candidate->is_unpaid_hold() && links.unpaid_holds.size() <= max_linked_hold_count &&
        candidate->transaction.reference != transaction.reference &&
        (transaction.keys.value_key == candidate->transaction.keys.value_key ||
         has_same_identifiers(transaction.keys, candidate->transaction.keys)) &&
        may_repeat(*candidate)) {
      links.unpaid_holds.push_back(candidate);
    }
  }
  std::tuple<bool, bool, bool, bool, bool, bool, LogIndex> best_rank;
  for (const RecordedPayment* candidate : candidates) {
    if (candidate->is_unpaid_hold() || is_own_marker_record(*candidate) ||
        std::ranges::count(own_marker_indexes, candidate->original_index) > 0)
      continue;
    const bool is_announced =
        candidate->transaction.reference == transaction.reference || may_repeat(*candidate) ||
        (candidate->is_unreadable && may_repeat_unreadable_payment(transaction, *candidate));
    if (!is_announced && !repeats_paid_transaction(attempt, *candidate, window_length)) continue;
    if (may_be_paid(*candidate)) add_paid_match(*candidate, links.paid_matches);
    const TransactionKeys& keys = candidate->transaction.keys;
    const bool has_other_date = transaction.keys.date_key != keys.date_key;
    // Of the instalments of a recurring payment, a resend with a new date most likely repeats the last.
    const std::tuple rank(!is_announced, !is_certain_resend(transaction.keys, keys),
                          !has_same_message(transaction.keys, keys), candidate->is_rejected,
                          candidate->has_ended_unpaid, has_other_date,
                          has_other_date ? ~candidate->id.index : candidate->id.index);
    if (links.original != nullptr && rank >= best_rank) continue;
    links.original = candidate;
    links.is_late_original = !transaction.is_flagged && !has_same_message(transaction.keys, keys);
    links.is_unannounced = !is_announced;
    best_rank = rank;
  }
  return links;
}

// A UETR or a flag says that a payment with a new date is the same one. A TxId alone can be that of a
// recurring payment.
bool repeats_first_use(const PaymentTransaction& request, const TransactionKeys& first_use) {
  return has_same_values_and_creditor(request.keys, first_use) &&
         (request.is_flagged || is_uuid(request.reference) || request.keys.date_key == first_use.date_key);
}

// Many senders number their InstrIds per message, so in another message only a TxId shows the same payment.
// The reissue of a rejected payment can keep even that.
bool is_replay_of_original(const RecordedPayment& duplicate, const RecordedPayment& original) {
  const TransactionKeys& keys = duplicate.transaction.keys;
  const TransactionKeys& original_keys = original.transaction.keys;
  return duplicate.is_identified && original.is_identified && original.original_index == 0 &&
         is_certain_resend(keys, original_keys) &&
         (has_same_message(keys, original_keys) ||
          (has_same_transaction_id(keys, original_keys) && !original.is_rejected));
}

}  // namespace lemark
