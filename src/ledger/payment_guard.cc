// The keys of the matching horizon: a fingerprint's, the high word of a message key or a hold key, a member
// key's high word for the member's markers, the number of a term for its last entry, and RecentPaymentKeys.

#include "ledger/payment_guard.h"

#include "api/reference.h"
#include "ledger/ledger_time.h"
#include "ledger/message_marker.h"
#include "ledger/payment_hold.h"

namespace lemark {
namespace {

// From version 5 on, the other_index of a term's use. No transfer can record it, whatever its keys are.
constexpr LogIndex term_use_tag = UINT64_MAX;

uint64_t get_fingerprint_key(const PermanentKey& flag_key) {
  return flag_key.high ^ (is_weak_flag_key(flag_key) ? 1 : 0);
}

bool has_colliding_key(const TransferKeys& keys, const auto& is_present) {
  bool is_found = false;
  for (const PermanentKey& flag_key : keys.get_flag_keys())
    visit_colliding_keys(flag_key, [&](const PermanentKey& key) { is_found = is_found || is_present(key); });
  return is_found;
}

}  // namespace

void PaymentGuard::prefetch_slots(const TransferKeys& keys, PrefetchList& list) const {
  const auto prefetch_use = [&list, &uses = tables_.recent_uses](uint64_t key) {
    uses.get_segment(0).prefetch_slot(uses.hash_key(key), list);
  };
  tables_.prefetch_key(KeySet::names, to_permanent_key(keys.reference_key), list);
  for (const PermanentKey& flag_key : keys.get_flag_keys()) prefetch_use(get_fingerprint_key(flag_key));
  if (keys.resend_keys.has_transaction_id && keys.has_identity())
    tables_.prefetch_key(KeySet::names, keys.resend_keys.dated_key, list);
  if (const uint64_t key = keys.resend_keys.message_transaction_key; key != 0) prefetch_use(key);
  if (const auto& recent_keys = keys.resend_keys.recent_keys; recent_keys && !keys.has_identity()) {
    const StateTable<RecentUse>& uses = tables_.recent_uses;
    for (const uint64_t key : recent_keys->related_keys) uses.prefetch_slot(uses.hash_key(key), list);
    uses.prefetch_slot(uses.hash_key(recent_keys->flagged_amount_key), list);
    std::ranges::for_each(recent_keys->recorded_keys, prefetch_use);
    if (keys.resend_keys.has_transaction_id) {
      prefetch_use(recent_keys->transaction_id_key);
      tables_.prefetch_key(KeySet::flags, keys.resend_keys.plain_key, list);
      tables_.prefetch_key(KeySet::flags, keys.resend_keys.flagged_key, list);
    }
    if (!keys.is_permanent) tables_.prefetch_key(KeySet::flags, to_permanent_key(keys.reference_key), list);
    tables_.prefetch_key(KeySet::flags, keys.get_hold_key(), list);
  }
  if (!keys.message_key) return;
  tables_.prefetch_key(KeySet::names, *keys.message_key, list);
  if (keys.has_identity()) prefetch_use(keys.message_key->high);
}

bool PaymentGuard::has_key(KeySet set, const PermanentKey& key) const {
  return tables_.find_key(set, key) != nullptr || std::ranges::binary_search(stored_keys_[set], key);
}

bool PaymentGuard::is_reference_used(const TransferKeys& keys) const {
  return has_key(keys.get_reference_set(), to_permanent_key(keys.reference_key));
}

bool PaymentGuard::is_reference_held(const TransferKeys& keys) const {
  return has_key(KeySet::flags, keys.get_hold_key());
}

bool PaymentGuard::lacks_import(const TransferKeys& keys, const TransferCondition& condition) const {
  return keys.has_identity() &&
         tables_.resident.get_table<ImportCompletion>().find_record(keys.member_key.high) == nullptr &&
         !condition.duplicate_of;
}

bool PaymentGuard::lacks_reconciliation(const TransferKeys& keys, const BatchItem& item) const {
  return keys.is_permanent && item.fields.operation == Operation::transfer &&
         tables_.resident.get_table<Reconciliation>().find_record(keys.member_key.high) == nullptr;
}

bool PaymentGuard::may_repeat_lost_payment(const TransferKeys& keys, const BatchItem& item) const {
  if (!keys.has_identity() || keys.has_searched_id) return false;
  const auto* record = tables_.resident.get_table<Reconciliation>().find_record(keys.member_key.high);
  return record != nullptr && item.fields.created_at <= record->max_created_at;
}

bool PaymentGuard::is_marker_refused(const TransferKeys& keys) const {
  return keys.is_marker && has_key(KeySet::names, keys.member_key);
}

bool PaymentGuard::is_search_required(const TransferKeys& keys, const TransferCondition& condition,
                                      LogIndex index) const {
  if (!keys.has_identity()) return false;
  // The first test spares a new payment the cache miss of reading `condition`.
  if (!keys.has_searched_id || !condition.searched_id) {
    return keys.is_flagged || has_related_flag_key(keys) || repeats_transaction_id(keys.resend_keys) ||
           (keys.message_key && is_message_key_reused(*keys.message_key, keys.message_digest, index));
  }
  const EntryId searched_id = *condition.searched_id;
  if (!is_known_entry(searched_id, index - 1)) return true;
  if (condition.duplicate_of) return false;
  return searched_id.index < horizon_.get_start_index(index - 1) ||
         has_related_entry_after(keys, searched_id.index);
}

bool PaymentGuard::repeats_transaction_id(const ResendKeys& keys) const {
  return keys.has_transaction_id &&
         (has_key(KeySet::names, keys.dated_key) || has_key(KeySet::flags, keys.plain_key));
}

// Without a settlement date, the duplicate window bounds the match: exactly within the matching horizon, and
// in whole days beyond it.
bool PaymentGuard::follows_flagged_transaction(const ResendKeys& keys, Timestamp created_at,
                                               LogIndex start_index, Timestamp window_length) const {
  if (!keys.has_transaction_id) return false;
  if (!keys.has_settlement_date) {
    if (const RecentUse* use = horizon_.find_last_use_after(keys.plain_key.high, start_index))
      return created_at <= use->message_digest + window_length;
  }
  return has_key(KeySet::flags, keys.flagged_key);
}

void PaymentGuard::record_flagged_transaction(const ResendKeys& keys, LogIndex index, Timestamp ledger_time,
                                              Timestamp window_length) {
  if (keys.has_settlement_date) {
    tables_.store_key(KeySet::flags, keys.compute_flagged_key(ledger_time), index);
    return;
  }
  horizon_.record_use(keys.plain_key.high, ledger_time, index);
  const uint64_t last_day = (ledger_time + window_length) / flagged_key_period;
  for (uint64_t day = (ledger_time - std::min(ledger_time, window_length)) / flagged_key_period;
       day <= last_day; ++day)
    tables_.store_key(KeySet::flags, keys.compute_flagged_key(day * flagged_key_period), index);
}

bool PaymentGuard::follows_resend(const TransferKeys& keys, const BatchItem& item, Timestamp created_at,
                                  LogIndex index, Timestamp window_length) const {
  const ResendKeys& resend_keys = keys.resend_keys;
  if (!has_version_5_ || resend_keys.recent_keys == nullptr || keys.has_identity()) return false;
  const RecentPaymentKeys& recent_keys = *resend_keys.recent_keys;
  const LogIndex start_index = horizon_.get_start_index(index - 1);
  const auto has_use = [&](uint64_t key) {
    return horizon_.find_last_use_after(key, start_index) != nullptr;
  };
  const auto has_later_use = [&](uint64_t key) {
    const RecentUse* use = horizon_.find_last_use_after(key, start_index);
    return use != nullptr && created_at <= use->message_digest + max_clock_skew.count();
  };
  if (follows_flagged_transaction(resend_keys, created_at, start_index, window_length) ||
      std::ranges::any_of(recent_keys.related_keys, has_use))
    return true;
  // Each absent key costs a cache miss in every segment.
  if (!has_use(recent_keys.flagged_amount_key)) return false;
  const FlaggedResendKeys flagged_keys = compute_flagged_resend_keys(item.fields, recent_keys.identifiers);
  return std::ranges::any_of(flagged_keys.related_keys, has_use) ||
         std::ranges::any_of(flagged_keys.timed_keys, has_later_use);
}

bool PaymentGuard::has_related_flag_key(const TransferKeys& keys) const {
  // The usual case, which saves up to eight lookups.
  if (tables_.keys.flags.is_empty() && stored_keys_.flags.empty()) return false;
  return collides_with_flag_key(keys) || is_reference_held(keys) ||
         (keys.unknown_message_flag_key && has_key(KeySet::flags, *keys.unknown_message_flag_key));
}

bool PaymentGuard::collides_with_flag_key(const TransferKeys& keys) const {
  return has_colliding_key(keys, [&](const PermanentKey& key) { return has_key(KeySet::flags, key); });
}

bool PaymentGuard::is_message_key_reused(const PermanentKey& key, ShortDigest message_digest,
                                         LogIndex index) const {
  if (!has_key(KeySet::names, key)) return false;
  const RecentUse* use = horizon_.find_last_use_after(key.high, horizon_.get_start_index(index - 1));
  return use == nullptr || use->message_digest != message_digest || use->other_index != 0;
}

// The entries of a term are the same in every log that has them, so a shorter prefix is the only difference.
bool PaymentGuard::is_known_entry(EntryId id, LogIndex last_index) const {
  if (id.term == term_) return id.index <= last_index;
  if (id.term == previous_id_.term) return id.index <= previous_id_.index;
  // The use is that of the first entry after the term.
  const LogIndex min_index = std::max(id.index, horizon_.get_start_index(last_index));
  const RecentUse* use = horizon_.find_last_use_after(id.term.get_number(), min_index);
  return use != nullptr && (!has_version_5_ || use->other_index == term_use_tag);
}

bool PaymentGuard::has_related_entry_after(const TransferKeys& keys, LogIndex searched_index) const {
  for (const uint64_t key : {keys.member_key.high, keys.get_hold_key().high}) {
    if (horizon_.find_last_use_after(key, searched_index) != nullptr) return true;
  }
  if (const auto& recent_keys = keys.resend_keys.recent_keys) {
    for (const uint64_t key : recent_keys->related_keys) {
      if (horizon_.find_last_use_after(key, searched_index) != nullptr) return true;
    }
  }
  return has_colliding_key(keys, [&](const PermanentKey& key) {
    return horizon_.has_other_use_after(get_fingerprint_key(key), keys.message_digest, searched_index);
  });
}

void PaymentGuard::record_entry(const TransferKeys& keys, const BatchItem& item, LogIndex index,
                                bool is_duplicate) {
  if (keys.has_identity()) record_identity(keys, index, is_duplicate);
  if (keys.message_key) tables_.store_key(KeySet::names, *keys.message_key, index);
  if (keys.unknown_message_flag_key && !keys.has_identity())
    tables_.store_key(KeySet::flags, *keys.unknown_message_flag_key, index);
  if (keys.is_marker && !is_duplicate) record_marker(keys, item, index);
  if (keys.is_hold) record_hold(item, index);
  if (keys.is_reference_list) record_reference_list(item, index);
  if (keys.forbids_reuse && has_version_5_)
    tables_.store_key(KeySet::flags, to_permanent_key(keys.reference_key), index);
  if (keys.completes_import)
    tables_.resident.get_table<ImportCompletion>().store_record({keys.member_key.high});
  tables_.store_key(KeySet::names, to_permanent_key(keys.reference_key), index);
}

void PaymentGuard::record_payment(const TransferKeys& keys, LogIndex index, Timestamp ledger_time,
                                  Timestamp window_length) {
  if (!has_version_5_) return;
  const ResendKeys& resend_keys = keys.resend_keys;
  if (resend_keys.has_transaction_id) {
    keys.has_identity() ? tables_.store_key(KeySet::names, resend_keys.dated_key, index)
                        : tables_.store_key(KeySet::flags, resend_keys.plain_key, index);
    if (keys.is_flagged) record_flagged_transaction(resend_keys, index, ledger_time, window_length);
    if (resend_keys.message_transaction_key != 0)
      horizon_.record_use(resend_keys.message_transaction_key, 0, index);
  }
  if (resend_keys.recent_keys == nullptr) return;
  for (const uint64_t key : resend_keys.recent_keys->recorded_keys)
    horizon_.record_use(key, ledger_time, index);
  if (const uint64_t key = resend_keys.recent_keys->transaction_id_key; key != 0)
    horizon_.record_use(key, 0, index);
}

void PaymentGuard::forbid_reuse(const TransferKeys& keys, const BatchItem& item, LogIndex index) {
  if (!is_uuid(item.fields.reference))
    tables_.store_key(KeySet::flags, to_permanent_key(keys.reference_key), index);
}

void PaymentGuard::record_hold(const BatchItem& item, LogIndex index) {
  const PermanentKey key = to_hold_key(compute_permanent_reference_key(
      item.fields.member, parse_held_reference(normalize_reference(item.fields.reference))));
  tables_.store_key(KeySet::flags, key, index);
  horizon_.record_use(key.high, 0, index);
}

void PaymentGuard::record_reference_list(const BatchItem& item, LogIndex index) {
  for (std::string_view text = to_string_view(item.payload); !text.empty();) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (line.empty() || line.size() > max_reference_bytes) continue;
    const PermanentKey key = compute_permanent_reference_key(item.fields.member, line);
    tables_.store_key(KeySet::flags, to_hold_key(key), index);
  }
}

void PaymentGuard::record_reconciliation(const TransferKeys& keys, Timestamp ledger_time) {
  tables_.resident.get_table<Reconciliation>().store_record(
      {keys.member_key.high, ledger_time + max_clock_skew.count()});
}

void PaymentGuard::record_identity(const TransferKeys& keys, LogIndex index, bool is_duplicate) {
  const bool is_import = is_duplicate && keys.message_digest == 0;
  if (!is_import) tables_.store_key(KeySet::names, keys.member_key, index);
  if (is_import && has_version_5_ && keys.resend_keys.has_transaction_id)
    tables_.store_key(KeySet::names, keys.resend_keys.dated_key, index);
  // The original of a recorded resend can be paid under another MsgId.
  if (is_duplicate && !is_import && has_version_5_ && keys.resend_keys.message_transaction_key != 0)
    horizon_.record_use(keys.resend_keys.message_transaction_key, 0, index);
  if (const auto& key = keys.message_key) {
    // Without a search, is_search_required has found that the key is not reused.
    const bool is_reused = keys.has_searched_id && is_message_key_reused(*key, keys.message_digest, index);
    tables_.recent_uses.store_record({key->high, keys.message_digest, index, is_reused ? index : 0});
  }
  for (const PermanentKey& flag_key : keys.get_flag_keys()) {
    horizon_.record_use(get_fingerprint_key(flag_key), keys.message_digest, index);
    if (keys.is_flagged && (!is_duplicate || is_import)) tables_.store_key(KeySet::flags, flag_key, index);
  }
}

void PaymentGuard::record_marker(const TransferKeys& keys, const BatchItem& item, LogIndex index) {
  horizon_.record_use(keys.member_key.high, 0, index);
  for (const MarkerRecord& record : decode_marker_records(item.payload)) {
    if (!record.has_flag_keys()) continue;
    for (const Fingerprint& fingerprint : record.get_identity().fingerprints)
      tables_.store_key(KeySet::flags, compute_flag_key(item.fields.member, fingerprint), index);
  }
}

void PaymentGuard::record_frame() {
  if (term_ == previous_id_.term) return;
  const uint64_t key = previous_id_.term.get_number();
  if (!has_version_5_) return horizon_.record_use(key, 0, previous_id_.index + 1);
  tables_.recent_uses.store_record({key, 0, previous_id_.index + 1, term_use_tag});
}

}  // namespace lemark
