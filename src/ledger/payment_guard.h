#pragma once

#include "ledger/ledger_tables.h"
#include "ledger/transfer_keys.h"

namespace lemark {

// Decides whether a transfer in a frame of version 4 may repeat an earlier one, by the permanent keys and the
// matching horizon, and records each entry in them. One instance serves one frame.
class PaymentGuard {
 public:
  // `stored_keys` has those of the frame's required keys that the snapshot holds, sorted. `previous_id` is
  // the last entry before the frame, whose term is `term`.
  PaymentGuard(LedgerTables& tables, const KeyLists& stored_keys, EntryId previous_id, Term term,
               bool has_version_5)
      : tables_(tables),
        stored_keys_(stored_keys),
        previous_id_(previous_id),
        term_(term),
        has_version_5_(has_version_5) {}

  void prefetch_slots(const TransferKeys& keys, PrefetchList& list) const;
  bool is_reference_used(const TransferKeys& keys) const;
  bool is_reference_held(const TransferKeys& keys) const;
  bool is_marker_refused(const TransferKeys& keys) const;
  // True for a new payment of a member that has not completed `import-payments`. On an upgraded ledger, no
  // search could find its original.
  bool lacks_import(const TransferKeys& keys, const TransferCondition& condition) const;
  // True for a payment that only the absence of its key shows to be new, unless its member has supplied the
  // references of the lost ranges.
  bool lacks_reconciliation(const TransferKeys& keys, const BatchItem& item) const;
  // True for an unsearched payment whose original can be in a lost range. On an upgraded ledger, no import
  // has stored the message keys and flag keys of such a range, so their absence proves nothing.
  bool may_repeat_lost_payment(const TransferKeys& keys, const BatchItem& item) const;
  // `index` is the one that the transfer's entry would have.
  bool is_search_required(const TransferKeys& keys, const TransferCondition& condition, LogIndex index) const;
  // True for a plain payment that may be the original of a resend which has been accepted.
  bool follows_resend(const TransferKeys& keys, const BatchItem& item, Timestamp created_at, LogIndex index,
                      Timestamp window_length) const;

  // Call it after record_entry, if the payment has settled or opened.
  void record_payment(const TransferKeys& keys, LogIndex index, Timestamp ledger_time,
                      Timestamp window_length);
  void record_entry(const TransferKeys& keys, const BatchItem& item, LogIndex index, bool is_duplicate);
  // Makes the reference permanent for unchecked transfers too, since a payment can outlast the duplicate
  // window.
  void forbid_reuse(const TransferKeys& keys, const BatchItem& item, LogIndex index);
  void record_reconciliation(const TransferKeys& keys, Timestamp ledger_time);
  // Call it once if the frame has an entry.
  void record_frame();

 private:
  bool has_key(KeySet set, const PermanentKey& key) const;
  bool has_related_flag_key(const TransferKeys& keys) const;
  bool repeats_transaction_id(const ResendKeys& keys) const;
  bool follows_flagged_transaction(const ResendKeys& keys, Timestamp created_at, LogIndex start_index,
                                   Timestamp window_length) const;
  void record_flagged_transaction(const ResendKeys& keys, LogIndex index, Timestamp ledger_time,
                                  Timestamp window_length);
  bool collides_with_flag_key(const TransferKeys& keys) const;
  // True unless the message key is new, or only this message has used it, and last within the horizon.
  bool is_message_key_reused(const PermanentKey& key, ShortDigest message_digest, LogIndex index) const;
  // An entry of a term that has ended before the horizon is not known.
  bool is_known_entry(EntryId id, LogIndex last_index) const;
  bool has_related_entry_after(const TransferKeys& keys, LogIndex searched_index) const;
  void record_identity(const TransferKeys& keys, LogIndex index, bool is_duplicate);
  void record_marker(const TransferKeys& keys, const BatchItem& item, LogIndex index);
  void record_hold(const BatchItem& item, LogIndex index);
  void record_reference_list(const BatchItem& item, LogIndex index);

  LedgerTables& tables_;
  MatchingHorizon horizon_ = tables_.get_matching_horizon();
  const KeyLists& stored_keys_;
  EntryId previous_id_;
  Term term_;
  bool has_version_5_;
};

}  // namespace lemark
