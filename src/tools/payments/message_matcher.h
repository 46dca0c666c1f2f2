#pragma once

#include "tools/payments/message_log.h"

namespace lemark {

// Binds each ISO 20022 transaction of a file to one ledger reference: that of an equal payment in
// SentMessages, or else its own. One write transaction binds a whole message, so concurrent copies of a
// message get the same references. The file's transactions wait in a temporary table, in constant memory.
//
// A reference without an entry proves nothing about payment. So a flagged transaction that is bound to one is
// also compared, by the same rules, with every settled payment that is not known to be another. Two payments
// are known to differ if both were new in one message, or in two unflagged messages with other identifiers or
// dates. If both were first sent with a flag, another host's unsettled payment counts too if its marker is
// the earlier one.
//
// An earlier resend is a payment that only flagged messages have, because it overtook its original.
// An unflagged transaction is its original if their TxIds, values and dates are equal, and may be if only the
// TxIds and the creditors are. One whose record a
// disaster recovery can have revoked is compared by all rules with the earlier resends that follow the
// recovery.
//
// An adopted payment is one that a MsgId has, although it was new in another message. Its reference matched,
// so no rule has compared it with the other payments of that MsgId. An unflagged transaction without an entry
// is therefore compared with the settled payments of such a MsgId.
//
// The messages of a file are in flight together. So in all these comparisons, a pending reference, which an
// earlier message of the file is about to send, counts as a settled one.
class MessageMatcher {
 public:
  // The arguments must outlive the matcher.
  MessageMatcher(SentMessages& sent_messages, SqliteConnection& connection, MessageLog& log);

  // Call it in file order. Unless `may_be_new`, a transaction without an original stays unbound.
  void stage_transaction(const PaymentInstruction& instruction, const TransactionKeys& identity,
                         bool may_be_new);
  // True if two transactions of an unflagged message have equal values and identifiers.
  bool has_repeated_identifiers();
  // Each call decides anew, from the current records.
  void bind_transactions();
  // True if the last bind_transactions has bound a flagged transaction to an unsettled reference that no
  // unflagged message has.
  bool has_flagged_origin();
  // True if it has bound an unflagged transaction to a reference that was new before a disaster recovery.
  bool has_revocable_origin();
  struct Payments {
    std::set<std::string> references;
    std::set<int64_t> message_keys;
  };
  // Returns the recorded payments that can be earlier resends of the bound transactions, settled or not.
  Payments list_earlier_resends(bool has_revocable_origin);
  // Makes each later bind_transactions compare the unflagged transactions with earlier resends.
  // Those of `unused_references` have no entry yet, and count only if the file has them.
  void include_earlier_resends(const std::vector<std::string>& unused_references);
  // Makes each later bind_transactions compare adopted payments. Returns true at the call that first finds
  // one in a MsgId of the file.
  bool include_adopted_payments();
  struct Attempt {
    std::string reference;
    Timestamp created_at = 0;  // 0 unless the file sends it.
  };
  // Imports the entries of the attempts. Returns true for each that has no entry, and has not expired.
  using Verifier = std::function<std::vector<bool>(const std::vector<Attempt>&)>;
  // True if the last bind_transactions has assumed that a pending or adopted payment settles. Its bindings
  // are then invalid until verify_matches and another bind_transactions.
  bool has_unverified_match() const { return has_unverified_match_; }
  void verify_matches(const Verifier& verifier);
  // Call it after the records have changed.
  void reset_verification() { is_verified_ = false; }
  // `possible_resends` are the file's flagged or recorded messages. `of_originals` are the messages in
  // which the ledger references of its transactions were new.
  enum class MessageSelection : uint8_t { possible_resends, of_originals, of_file };
  // These three call `visitor` with batches of a bounded size.
  void visit_messages(MessageSelection selection,
                      const std::function<void(const std::vector<int64_t>&)>& visitor);
  void visit_references(const std::function<void(const std::vector<std::string>&)>& visitor);
  // A replacement is valid if its `reference` has no entry.
  void visit_replacements(const std::function<void(const std::vector<PaymentRecord>&)>& visitor);
  // Returns the binding of the staged transaction at `index`.
  Binding read_binding(size_t index);

 private:
  // The staged transactions of one message.
  struct Message {
    int64_t first_index = 0;
    int64_t last_index = 0;
    int64_t message_key = 0;
    bool is_flagged = false;
    bool has_placeholder_id = false;  // Its MsgId is a placeholder.
    int64_t unmatched_count = 0;
  };
  // The claim of a staged transaction that has a stored binding.
  struct StoredClaim {
    int64_t file_index = 0;
    std::string ledger_reference;
    int64_t value_key = 0;
    bool may_execute = false;
    int64_t date_key = 0;
  };
  struct Rule;
  // The recorded payments that a rule searches. `other_than_version_1` is `all_messages` for the
  // transactions without a record of schema version 1. The others are for transactions with a provisional
  // reference: `settled` if they are flagged, and else `other_release`, the payments of the same MsgId that
  // an earlier release and this one have recorded without knowing of each other, or `adopted`. The last
  // two hold earlier resends.
  enum class Scope : uint8_t {
    same_message,
    other_than_version_1,
    all_messages,
    settled,
    other_release,
    adopted,
    earlier_resends,
    resends_after_recovery
  };

  Message read_message(int64_t first_index);
  void bind_message(Message message);
  void add_pending_references(const Message& message);
  // A resend has one original, so it returns false for the transactions of any other ledger reference.
  bool claim_earlier_resend(const std::string& resend_reference, int64_t file_index);
  void match_references(Message& message);
  void apply_stored_claim(const StoredClaim& claim);
  // A transaction whose deferred claim will fail is never sent, so it must not claim a settled payment.
  void mark_shared_deferred_claims();
  // A stored doubtful resend claims after all rules, so that it cannot hide an original from its resend.
  void claim_deferred_references();
  // Assigns an existing claim to the first deferred resend that may execute under it, and so can have
  // settled. Returns false if there is none.
  bool grant_deferred_claim(std::string_view ledger_reference, int64_t value_key);
  void apply_rule(Message& message, const Rule& rule, Scope scope);
  // Refuses each unmatched transaction that has the values and identifiers of a matched one, and another date
  // with which that one's ledger reference has been recorded. `payments` has one date per reference and
  // MsgId, so the dates of its executable bindings count too.
  void refuse_resends_with_recorded_dates(Message& message);
  // Marks the transactions whose ledger reference is provisional, and sets `unmatched_count` to their number.
  void mark_provisional_transactions(Message& message);
  // Returns false if an equal transaction of the message has `ledger_reference`. Unless `is_identified`,
  // only its values match, and a transaction with the original's identifiers can still be the resend.
  bool claim_reference(std::string_view ledger_reference, int64_t value_key, int64_t date_key,
                       bool is_identified = true);
  Timestamp read_last_created_at(std::string_view ledger_reference);
  void store_message(const Message& message);

  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  MessageLog& log_;
  int64_t staged_count_ = 0;
  bool has_bindings_ = false;
  std::map<std::string, std::string> originals_by_resend_;  // Of the current bind_transactions.
  // Of the current bind_message, by normalized ledger reference and value_key, in the order of precedence.
  std::multimap<std::pair<std::string, int64_t>, StoredClaim> deferred_claims_;
  bool includes_earlier_resends_ = false;
  bool includes_adopted_payments_ = false;
  bool is_verified_ = false;
  bool has_unverified_match_ = false;
  int64_t last_earlier_record_id_ = 0;  // The last row of `payments` that precedes bind_transactions.
};

}  // namespace lemark
