#pragma once

#include "tools/payments/sent_messages.h"

namespace lemark {

// Binds each ISO 20022 transaction of a file to one ledger reference: that of an equal payment in
// SentMessages, or else its own. One write transaction binds a whole message, so concurrent copies of a
// message get the same references. The file's transactions wait in a temporary table, in constant memory.
class MessageMatcher {
 public:
  // The arguments must outlive the matcher.
  MessageMatcher(SentMessages& sent_messages, SqliteConnection& connection);

  // Call it in file order. Unless `may_be_new`, a transaction without an original stays unbound.
  void stage_transaction(const PaymentInstruction& instruction, const PaymentIdentity& identity,
                         bool may_be_new);
  void bind_transactions();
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
  struct Rule;
  // The recorded payments that a rule searches. `other_than_version_1` is `all_messages` for the
  // transactions without a record of schema version 1. `settled` is for transactions with a provisional
  // reference, and `settled_after_unflagged` replaces it if an unflagged message has that reference.
  enum class Scope : uint8_t {
    same_message,
    other_than_version_1,
    all_messages,
    settled,
    settled_after_unflagged
  };

  Message read_message(int64_t first_index);
  void bind_message(Message message);
  void match_references(Message& message);
  void apply_rule(Message& message, const Rule& rule, Scope scope);
  // Marks the transactions whose ledger reference is provisional, and sets `unmatched_count` to their number.
  void mark_provisional_transactions(Message& message);
  // Returns false if an equal transaction of the message has `ledger_reference`. Unless `is_identified`,
  // only its values match, and a transaction with the original's identifiers can still be the resend.
  bool claim_reference(std::string_view ledger_reference, int64_t value_key, bool is_identified = true);
  void replace_provisional_reference(int64_t index, std::string_view settled_reference, bool is_certain);
  Timestamp read_last_created_at(std::string_view ledger_reference);
  void store_message(const Message& message);

  SentMessages& sent_messages_;
  SqliteConnection& connection_;
  int64_t staged_count_ = 0;
};

}  // namespace lemark
