#include "tools/payments/message_matcher.h"

#include <array>

#include "api/reference.h"
#include "tools/payments/iso20022_schema.h"

namespace lemark {
namespace {

// A write transaction ends after the message that reaches this count.
constexpr int64_t transactions_per_commit = 32'768;

constexpr int64_t visit_batch_size = 256;

constexpr const char* temporary_schema = R"(
  CREATE TEMP TABLE IF NOT EXISTS staged(file_index INTEGER PRIMARY KEY, message_index INTEGER, reference BLOB,
      created_at INTEGER, payload_key INTEGER, is_flagged INTEGER, may_be_new INTEGER, value_key INTEGER,
      transaction_id_key INTEGER, date_key INTEGER, instruction_key INTEGER, message_key INTEGER,
      has_instruction_id INTEGER, has_end_to_end_id INTEGER, creditor_key INTEGER,
      instructed_agent_key INTEGER, has_placeholder_id INTEGER,
      ledger_reference BLOB, is_certain INTEGER DEFAULT 0, is_shared INTEGER DEFAULT 0,
      may_execute INTEGER DEFAULT 1, is_provisional INTEGER DEFAULT 0, is_unflagged INTEGER DEFAULT 0,
      is_origin INTEGER DEFAULT 0, origin_message_keys TEXT, origin_record_id INTEGER DEFAULT 0,
      possible_original BLOB, is_replacement INTEGER DEFAULT 0,
      version_1_message_key INTEGER DEFAULT 0, version_1_run_id INTEGER DEFAULT 0,
      origin_marker_index INTEGER DEFAULT 0, has_foreign_origin INTEGER DEFAULT 0,
      is_declared_new INTEGER DEFAULT 0, can_settle INTEGER, message_record_id INTEGER DEFAULT 0);
  CREATE TEMP TABLE IF NOT EXISTS staged_messages(message_key INTEGER, is_of_file INTEGER, is_flagged INTEGER,
      UNIQUE(message_key, is_of_file));
  CREATE TEMP TABLE IF NOT EXISTS unused_resends(reference BLOB PRIMARY KEY, last_file_index INTEGER);
  CREATE TEMP TABLE IF NOT EXISTS pending_references(reference BLOB PRIMARY KEY) WITHOUT ROWID;
  CREATE TEMP TABLE IF NOT EXISTS original_references(reference_key INTEGER PRIMARY KEY);
  CREATE TEMP TABLE IF NOT EXISTS claims(reference BLOB, value_key INTEGER, is_identified INTEGER,
      date_key INTEGER, PRIMARY KEY(reference, value_key)) WITHOUT ROWID)";

// True for a row of `staged` whose MsgId and identifiers have a record of schema version 1.
constexpr std::string_view has_version_1_record =
    "EXISTS(SELECT 1 FROM payments INDEXED BY payments_by_value WHERE value_key = 0 AND date_key = 0 AND "
    "is_imported AND "
    "transaction_id_key = staged.transaction_id_key AND instruction_key = staged.instruction_key AND "
    "message_key = staged.message_key)";

// True if the rows `table` and `payments` share a key, as no two payments with different amounts do. An
// unused reference can be sent again with another amount, to which the decisions about the first do not
// apply.
std::string format_shared_key_condition(std::string_view table) {
  return fmt::format(
      "({0}.value_key = payments.value_key OR {0}.date_key = payments.date_key OR {0}.instruction_key = "
      "payments.instruction_key OR nullif({0}.transaction_id_key, 0) = payments.transaction_id_key)",
      table);
}

// True for a row of `payments` if no record `other` of the same payment satisfies `condition`.
std::string format_no_record_condition(std::string_view condition) {
  return fmt::format(
      "NOT EXISTS(SELECT 1 FROM payments AS other INDEXED BY payments_by_reference WHERE other.reference_key "
      "= "
      "payments.reference_key AND {} AND {})",
      condition, format_shared_key_condition("other"));
}

// True for a row of `payments` whose reference an earlier message of the file is about to send.
constexpr std::string_view is_pending = "payments.reference IN (SELECT reference FROM pending_references)";

// True if the MsgId of `message_key` has an adopted payment.
std::string format_adoption_condition(std::string_view message_key) {
  return fmt::format(
      "EXISTS(SELECT 1 FROM payments INDEXED BY adopted_payments WHERE message_key = {} AND NOT is_origin "
      "AND "
      "NOT is_imported AND {})",
      message_key,
      format_no_record_condition("other.message_key = payments.message_key AND other.is_origin"));
}

// ?1 and ?2 are the key and the text of the ledger reference of the transaction at ?3. The
// placeholder is format_shared_key_condition.
constexpr std::string_view mark_provisional_sql = R"(
  UPDATE staged SET is_provisional = 1,
      (is_unflagged, origin_message_keys, origin_record_id, origin_marker_index, has_foreign_origin,
       is_declared_new, message_record_id) = (
        SELECT max(is_unflagged),
            ',' || group_concat(iif(is_origin AND message_key != 0 AND {}, message_key, NULL)) || ',',
            max(iif(is_origin, rowid, 0)), max(marker_index), max(is_origin AND is_foreign),
            max(is_origin AND is_unflagged AND value_key = staged.value_key AND date_key = staged.date_key AND
                transaction_id_key = staged.transaction_id_key AND instruction_key = staged.instruction_key),
            max(iif(message_key = staged.message_key, rowid, 0))
        FROM payments WHERE reference_key = ?1),
      (version_1_message_key, version_1_run_id) = (
        SELECT message_key, run_id FROM transactions WHERE reference = ?2 ORDER BY rowid DESC LIMIT 1)
  WHERE file_index = ?3)";

// Binds a transaction to the ledger reference of another one of its message, so that it gets AM05.
constexpr const char* refuse_shared_sql =
    "UPDATE staged SET ledger_reference = ?, is_shared = 1, may_execute = 0 WHERE file_index = ?";

// Columns of `staged`.
constexpr std::string_view identity_columns =
    "value_key, transaction_id_key, date_key, instruction_key, message_key, has_instruction_id, "
    "has_end_to_end_id, creditor_key, instructed_agent_key, has_placeholder_id";
constexpr std::string_view has_no_identifier =
    "NOT (transaction_id_key > 0 OR has_instruction_id OR has_end_to_end_id)";

// Reads identity_columns.
TransactionKeys read_identity(const SqliteRows& rows, int first_column) {
  return {rows.get_integer(first_column),          rows.get_integer(first_column + 1),
          rows.get_integer(first_column + 2),      rows.get_integer(first_column + 3),
          rows.get_integer(first_column + 4),      rows.get_integer(first_column + 5) != 0,
          rows.get_integer(first_column + 6) != 0, rows.get_integer(first_column + 7),
          rows.get_integer(first_column + 8),      rows.get_integer(first_column + 9) != 0};
}

// True if `resend` has the creditor of `original`, and shares an identifier with it that is no placeholder.
// The record of a doubtful resend, or one of schema version 1, has no value_key and identifies nothing.
bool identifies_original(const TransactionKeys& resend, const TransactionKeys& original) {
  return original.value_key != 0 && resend.creditor_key == original.creditor_key &&
         has_same_identifiers(resend, original) &&
         ((resend.transaction_id_key != 0 && original.transaction_id_key != 0) || resend.has_instruction_id ||
          (resend.has_end_to_end_id && resend.value_key == original.value_key));
}

}  // namespace

// Pairs unmatched transactions with the recorded payments that no transaction of the message has claimed.
struct MessageMatcher::Rule {
  // Of the transactions that the rule applies to. ?3 is 1 if only their own MsgId is searched.
  std::string_view filter;
  // Of the transactions with an identifier in an unflagged message whose MsgId is a placeholder: `condition`
  // must compare that identifier.
  std::string_view identifier_filter;
  // The columns that `condition` depends on. Transactions that agree in them share one scan of `payments`.
  std::string_view group_columns;
  // ?1 to ?4 are the transaction's value_key, transaction_id_key, date_key and instruction_key, and ?7 is its
  // creditor_key.
  std::string_view condition;
  // Without it, nothing tells which transaction of a group is the resend, so none of them is a new payment.
  bool has_equal_values = true;
  // If set, a record also matches if a transaction with another date has claimed its reference.
  bool ignores_claims_of_other_dates = false;
  // If set, a record matches only if a transaction with other identifiers has claimed its reference.
  bool requires_unidentified_claim = false;
};

MessageMatcher::MessageMatcher(SentMessages& sent_messages, SqliteConnection& connection, MessageLog& log)
    : sent_messages_(sent_messages), connection_(connection), log_(log) {
  connection_.execute_script(temporary_schema);
  connection_.execute_script("DELETE FROM staged; DELETE FROM staged_messages");
}

void MessageMatcher::stage_transaction(const PaymentInstruction& instruction, const TransactionKeys& identity,
                                       bool may_be_new) {
  const TransferRequest& transfer = instruction.transfer;
  const ResendFlag flag = instruction.identifiers.resend_flag;
  connection_.execute_sql(
      "INSERT INTO staged VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, NULL, 0, 0, 1, 0, 0, "
      "0, 0, 0, NULL, 0, 0, 0, 0, 0, 0, ?, 0)",
      staged_count_++, static_cast<int64_t>(instruction.message_index), transfer.reference,
      flag == ResendFlag::duplicate ? 0 : static_cast<int64_t>(transfer.created_at),
      compute_payload_key(compute_sha256({to_byte_view(transfer.payload)})), flag != ResendFlag::none,
      may_be_new, identity.value_key, identity.transaction_id_key, identity.date_key,
      identity.instruction_key, identity.message_key, identity.has_instruction_id, identity.has_end_to_end_id,
      identity.creditor_key, identity.instructed_agent_key, identity.has_placeholder_message_id,
      flag != ResendFlag::duplicate && !instruction.has_early_expiry);
  if (identity.message_key == 0) return;
  connection_.execute_sql(
      "INSERT INTO staged_messages VALUES(?1, 1, ?2) ON CONFLICT DO UPDATE SET is_flagged = 1 WHERE ?2",
      identity.message_key, flag != ResendFlag::none);
}

void MessageMatcher::visit_messages(MessageSelection selection,
                                    const std::function<void(const std::vector<int64_t>&)>& visitor) {
  const std::string sql = fmt::format(
      "SELECT rowid, message_key FROM staged_messages WHERE rowid > ? AND is_of_file = {:d} AND {} "
      "ORDER BY rowid LIMIT ?",
      selection != MessageSelection::of_originals,
      selection == MessageSelection::possible_resends
          ? "(is_flagged OR message_key IN (SELECT message_key FROM messages))"
          : "1");
  for (int64_t last_row_id = 0;;) {
    std::vector<int64_t> message_keys;
    for (SqliteRows rows = connection_.execute_sql(sql, last_row_id, visit_batch_size); rows.has_row();
         rows.read_next_row()) {
      last_row_id = rows.get_integer(0);
      message_keys.push_back(rows.get_integer(1));
    }
    if (message_keys.empty()) return;
    visitor(message_keys);
  }
}

void MessageMatcher::visit_references(const std::function<void(const std::vector<std::string>&)>& visitor) {
  for (int64_t index = 0; index < staged_count_; index += visit_batch_size) {
    std::vector<std::string> references;
    for (SqliteRows rows = connection_.execute_sql(
             "SELECT reference FROM staged WHERE file_index >= ? ORDER BY file_index LIMIT ?", index,
             visit_batch_size);
         rows.has_row(); rows.read_next_row())
      references.push_back(rows.get_string(0));
    visitor(references);
  }
}

void MessageMatcher::visit_replacements(
    const std::function<void(const std::vector<PaymentRecord>&)>& visitor) {
  const std::string sql = fmt::format(
      "SELECT file_index, ledger_reference, possible_original, payload_key, {} FROM staged "
      "WHERE file_index > ? AND is_replacement ORDER BY file_index LIMIT ?",
      identity_columns);
  for (int64_t last_index = -1;;) {
    std::vector<PaymentRecord> replacements;
    for (SqliteRows rows = connection_.execute_sql(sql, last_index, visit_batch_size); rows.has_row();
         rows.read_next_row()) {
      last_index = rows.get_integer(0);
      replacements.push_back({.reference = rows.get_string(1),
                              .ledger_reference = rows.get_string(2),
                              .identity = read_identity(rows, 4),
                              .payload_key = rows.get_integer(3),
                              .is_replacement = true});
    }
    if (replacements.empty()) return;
    visitor(replacements);
  }
}

void MessageMatcher::bind_transactions() {
  originals_by_resend_.clear();
  has_unverified_match_ = false;
  connection_.execute_sql("DELETE FROM pending_references");
  if (includes_earlier_resends_) {
    connection_.execute_script(
        "UPDATE unused_resends SET last_file_index = -1; INSERT OR REPLACE INTO unused_resends SELECT "
        "ledger_reference, max(file_index) FROM staged WHERE can_settle AND may_execute AND ledger_reference "
        "IN (SELECT reference FROM unused_resends) GROUP BY 1");
  }
  if (std::exchange(has_bindings_, true)) {
    connection_.execute_sql(
        "UPDATE staged SET ledger_reference = NULL, is_certain = 0, is_shared = 0, may_execute = 1, "
        "is_provisional = 0, is_unflagged = 0, is_origin = 0, origin_message_keys = NULL, origin_record_id = "
        "0, "
        "possible_original = NULL, is_replacement = 0");
  }
  for (int64_t index = 0; index < staged_count_;) {
    const int64_t end_index = std::min(index + transactions_per_commit, staged_count_);
    sent_messages_.write_records(connection_, [&] {
      if (index == 0)
        last_earlier_record_id_ = connection_.execute_sql("SELECT max(rowid) FROM payments").get_integer(0);
      while (index < end_index) {
        const Message message = read_message(index);
        bind_message(message);
        claim_deferred_references();
        index = message.last_index + 1;
        if (index < staged_count_) add_pending_references(message);
      }
      connection_.execute_script(
          "INSERT OR IGNORE INTO staged_messages SELECT message_key, 0, 0 FROM original_references CROSS "
          "JOIN "
          "payments USING(reference_key) WHERE (is_origin OR is_imported) AND message_key != 0; DELETE FROM "
          "original_references");
    });
  }
}

void MessageMatcher::add_pending_references(const Message& message) {
  connection_.execute_sql(
      "INSERT OR IGNORE INTO pending_references SELECT coalesce(possible_original, ledger_reference) FROM "
      "staged WHERE file_index BETWEEN ? AND ? AND can_settle AND may_execute AND NOT is_shared AND "
      "ledger_reference IS NOT NULL AND (possible_original IS NULL OR is_replacement)",
      message.first_index, message.last_index);
}

bool MessageMatcher::include_adopted_payments() {
  static const std::string sql = fmt::format(
      "SELECT 1 FROM staged_messages WHERE is_of_file AND {} AND EXISTS(SELECT 1 FROM staged "
      "WHERE NOT is_flagged)",
      format_adoption_condition("staged_messages.message_key"));
  if (includes_adopted_payments_) return false;
  includes_adopted_payments_ = connection_.execute_sql(sql).has_row();
  return includes_adopted_payments_;
}

void MessageMatcher::verify_matches(const Verifier& verifier) {
  for (int64_t index = 0; index < staged_count_; index += visit_batch_size) {
    std::vector<int64_t> file_indexes;
    std::vector<Attempt> attempts;
    for (SqliteRows rows = connection_.execute_sql(
             "SELECT file_index, ledger_reference, created_at FROM staged WHERE file_index >= ? AND "
             "file_index < ? AND can_settle AND ledger_reference IS NOT NULL",
             index, index + visit_batch_size);
         rows.has_row(); rows.read_next_row()) {
      file_indexes.push_back(rows.get_integer(0));
      attempts.push_back({rows.get_string(1), static_cast<Timestamp>(rows.get_integer(2))});
    }
    const std::vector<bool> can_settle = verifier(attempts);
    for (size_t offset = 0; offset < attempts.size(); ++offset) {
      if (!can_settle[offset])
        connection_.execute_sql("UPDATE staged SET can_settle = 0 WHERE file_index = ?",
                                file_indexes[offset]);
    }
  }
  static const std::string sql = fmt::format(
      "SELECT rowid, reference FROM payments WHERE rowid > ? AND +message_key IN (SELECT message_key FROM "
      "staged_messages WHERE is_of_file AND {}) ORDER BY rowid LIMIT ?",
      format_adoption_condition("staged_messages.message_key"));
  for (int64_t last_row_id = 0; includes_adopted_payments_;) {
    std::vector<Attempt> attempts;
    for (SqliteRows rows = connection_.execute_sql(sql, last_row_id, visit_batch_size); rows.has_row();
         rows.read_next_row()) {
      last_row_id = rows.get_integer(0);
      attempts.push_back({rows.get_string(1)});
    }
    if (attempts.empty()) break;
    verifier(attempts);
  }
  is_verified_ = true;
}

bool MessageMatcher::has_repeated_identifiers() {
  if (staged_count_ < 2) return false;
  return connection_
      .execute_sql(
          "SELECT 1 FROM staged WHERE NOT is_flagged AND transaction_id_key > 0 GROUP BY message_index, "
          "value_key, transaction_id_key HAVING count(*) > 1 UNION ALL SELECT 1 FROM staged WHERE NOT "
          "is_flagged AND (has_instruction_id OR has_end_to_end_id) GROUP BY message_index, value_key, "
          "instruction_key HAVING count(*) > 1 AND min(transaction_id_key) = 0")
      .has_row();
}

bool MessageMatcher::has_flagged_origin() {
  return connection_
      .execute_sql(
          "SELECT 1 FROM staged WHERE is_flagged AND (is_origin OR (origin_record_id > 0 AND NOT "
          "is_unflagged))")
      .has_row();
}

bool MessageMatcher::has_revocable_origin() {
  if (!connection_.execute_sql("SELECT 1 FROM counters WHERE unrevoked_index IS NOT NULL").has_row())
    return false;
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT ledger_reference FROM staged WHERE NOT is_flagged AND NOT is_origin");
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(0);
    if (connection_
            .execute_sql("SELECT 1 FROM payments WHERE reference_key = ? AND is_origin AND +rowid <= (SELECT "
                         "last_revocable_record_id FROM counters) UNION ALL SELECT 1 FROM transactions WHERE "
                         "reference = ?",
                         compute_stable_key(sent_messages_.get_member(), reference), reference)
            .has_row())
      return true;
  }
  return false;
}

MessageMatcher::Payments MessageMatcher::list_earlier_resends(bool has_revocable_origin) {
  static const std::string sql = fmt::format(R"(
      SELECT payments.reference, payments.message_key FROM (
          SELECT transaction_id_key AS staged_key, iif(count(*) = 1, ledger_reference, '') AS own_reference
          FROM staged WHERE NOT is_flagged AND transaction_id_key > 0 GROUP BY 1)
        CROSS JOIN payments INDEXED BY possible_resends ON transaction_id_key = staged_key
        WHERE transaction_id_key > 0 AND NOT is_unflagged AND payments.reference != own_reference AND {0}
      UNION ALL SELECT reference, message_key FROM payments INDEXED BY flagged_origins
        WHERE ? AND marker_index > 0 AND marker_index > (SELECT unrevoked_index FROM counters) AND {0})",
                                             format_no_record_condition("other.is_unflagged"));
  Payments payments;
  for (SqliteRows rows = connection_.execute_sql(sql, has_revocable_origin); rows.has_row();
       rows.read_next_row()) {
    payments.references.insert(rows.get_string(0));
    if (rows.get_integer(1) != 0) payments.message_keys.insert(rows.get_integer(1));
  }
  return payments;
}

void MessageMatcher::include_earlier_resends(const std::vector<std::string>& unused_references) {
  includes_earlier_resends_ = true;
  connection_.execute_sql("DELETE FROM unused_resends");
  for (const std::string& reference : unused_references)
    connection_.execute_sql("INSERT OR IGNORE INTO unused_resends VALUES(?, -1)", reference);
}

MessageMatcher::Message MessageMatcher::read_message(int64_t first_index) {
  SqliteRows rows = connection_.execute_sql(
      "SELECT message_index, message_key, is_flagged, has_placeholder_id FROM staged WHERE file_index >= ? "
      "ORDER BY file_index",
      first_index);
  Message message{first_index, first_index - 1, rows.get_integer(1), rows.get_integer(2) != 0,
                  rows.get_integer(3) != 0};
  for (const int64_t message_index = rows.get_integer(0);
       rows.has_row() && rows.get_integer(0) == message_index; rows.read_next_row()) {
    ++message.last_index;
    ++message.unmatched_count;
  }
  return message;
}

void MessageMatcher::bind_message(Message message) {
  // From the closest match to the loosest. Another TxId makes another payment, unless all else is equal.
  static constexpr std::string_view has_instruction_key = "(has_instruction_id OR has_end_to_end_id)";
  static constexpr Rule transaction_id_rule = {
      "1", "transaction_id_key > 0", "value_key, transaction_id_key, date_key",
      "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3"};
  static constexpr Rule same_creditor_transaction_id_rule = {
      "transaction_id_key > 0", "1", "value_key, transaction_id_key, date_key, creditor_key",
      "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3 AND creditor_key = ?7"};
  static constexpr Rule rules[] = {
      // A value_key omits InstdAgt, so equal transactions can have different creditors. The next four rules
      // are repeated without creditor_key, which a branch's admission or a new route changes.
      {"1", "(transaction_id_key > 0 OR has_instruction_id OR has_end_to_end_id)",
       "value_key, transaction_id_key, date_key, instruction_key, creditor_key",
       "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3 AND instruction_key = ?4 AND "
       "creditor_key = ?7"},
      {"transaction_id_key > 0", has_instruction_key, "value_key, date_key, instruction_key, creditor_key",
       "value_key = ?1 AND transaction_id_key = 0 AND date_key = ?3 AND instruction_key = ?4 AND "
       "creditor_key = ?7"},
      {"transaction_id_key = 0", has_instruction_key, "value_key, date_key, instruction_key, creditor_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3 AND "
       "creditor_key = ?7"},
      same_creditor_transaction_id_rule,
      {"1", "(transaction_id_key > 0 OR has_instruction_id OR has_end_to_end_id)",
       "value_key, transaction_id_key, date_key, instruction_key",
       "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3 AND instruction_key = ?4"},
      {"transaction_id_key > 0", has_instruction_key, "value_key, date_key, instruction_key",
       "value_key = ?1 AND transaction_id_key = 0 AND date_key = ?3 AND instruction_key = ?4"},
      {"transaction_id_key = 0", has_instruction_key, "value_key, date_key, instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3"},
      transaction_id_rule,
      {"transaction_id_key > 0 AND (has_instruction_id OR (is_flagged AND ?3))", "0",
       "value_key, date_key, instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3"},
      {"1", "transaction_id_key > 0", "value_key, transaction_id_key",
       "value_key = ?1 AND transaction_id_key = ?2"},
      {"transaction_id_key > 0", "0", "value_key", "value_key = ?1 AND transaction_id_key = 0"},
      {"transaction_id_key = 0", "0", "value_key", "value_key = ?1 AND transaction_id_key > 0"},
      {"transaction_id_key > 0", "1", "transaction_id_key",
       "transaction_id_key = ?2 AND transaction_id_key > 0", false},
      {"(has_instruction_id OR (?3 AND has_end_to_end_id))", has_instruction_key, "instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 0", false},
      {"(has_instruction_id OR (?3 AND has_end_to_end_id)) AND transaction_id_key = 0", has_instruction_key,
       "instruction_key", "instruction_key = ?4 AND (transaction_id_key > 0) = 1", false},
      // With fewer identifiers, the creditor must be equal too.
      {"?3", has_instruction_key, "instruction_key, creditor_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 0 AND creditor_key = ?7", false},
      {"?3 AND transaction_id_key = 0", has_instruction_key, "instruction_key, creditor_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND creditor_key = ?7", false},
      // A claim by values alone must not make the transaction with the original's identifiers a new payment.
      {.filter = "transaction_id_key > 0",
       .identifier_filter = "1",
       .group_columns = "value_key, transaction_id_key",
       .condition = "value_key = ?1 AND transaction_id_key = ?2",
       .requires_unidentified_claim = true},
      {.filter = "1",
       .identifier_filter = has_instruction_key,
       .group_columns = "value_key, instruction_key",
       .condition = "instruction_key = ?4 AND (transaction_id_key > 0) = 0 AND +value_key = ?1",
       .requires_unidentified_claim = true},
      {.filter = "transaction_id_key = 0",
       .identifier_filter = has_instruction_key,
       .group_columns = "value_key, instruction_key",
       .condition = "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1",
       .requires_unidentified_claim = true},
  };
  connection_.execute_sql("DELETE FROM claims");
  deferred_claims_.clear();
  match_references(message);
  const bool is_known =
      connection_.execute_sql("SELECT 1 FROM messages WHERE message_key = ?", message.message_key).has_row();
  const bool has_imported_record =
      is_known && message.is_flagged &&
      connection_
          .execute_sql(fmt::format("SELECT 1 FROM staged WHERE file_index BETWEEN ? AND ? AND {}",
                                   has_version_1_record),
                       message.first_index, message.last_index)
          .has_row();
  for (const Rule& rule : rules) {
    if (is_known && message.unmatched_count > 0) apply_rule(message, rule, Scope::same_message);
    // A record of version 1 has no values, so only the last rules find it. It precedes other messages.
    if (message.is_flagged && message.unmatched_count > 0)
      apply_rule(message, rule, has_imported_record ? Scope::other_than_version_1 : Scope::all_messages);
  }
  if (message.is_flagged) {
    for (const Rule& rule : rules) {
      if (has_imported_record && message.unmatched_count > 0) apply_rule(message, rule, Scope::all_messages);
    }
  }
  // A reference has records with two dates if a resend has replaced its expired original. A claim for one
  // date must not make the resend of the other record a new payment.
  const bool has_claim = connection_.execute_sql("SELECT 1 FROM claims").has_row();
  for (Rule rule : rules) {
    if (!has_claim || rule.condition.find("date_key") == std::string_view::npos) continue;
    rule.ignores_claims_of_other_dates = true;
    if (is_known && message.unmatched_count > 0) apply_rule(message, rule, Scope::same_message);
    if (message.is_flagged && message.unmatched_count > 0) apply_rule(message, rule, Scope::all_messages);
  }
  if (has_claim && message.unmatched_count > 0 && (is_known || message.is_flagged))
    refuse_resends_with_recorded_dates(message);
  if (message.is_flagged ||
      connection_
          .execute_sql("SELECT 1 FROM messages WHERE message_key = ? AND has_import", message.message_key)
          .has_row()) {
    mark_provisional_transactions(message);
    for (const Rule& rule : rules) {
      if (message.unmatched_count > 0)
        apply_rule(message, rule, message.is_flagged ? Scope::settled : Scope::other_release);
    }
  }
  store_message(message);
  static const std::string adoption_sql = "SELECT 1 WHERE " + format_adoption_condition("?");
  if (message.is_flagged) return;
  const bool has_adopted_payment =
      includes_adopted_payments_ && connection_.execute_sql(adoption_sql, message.message_key).has_row();
  if (has_adopted_payment || includes_earlier_resends_) mark_provisional_transactions(message);
  for (const Rule& rule : rules) {
    if (has_adopted_payment && message.unmatched_count > 0) apply_rule(message, rule, Scope::adopted);
  }
  if (!includes_earlier_resends_) return;
  for (const Rule& rule : rules) {
    if (message.unmatched_count > 0) apply_rule(message, rule, Scope::resends_after_recovery);
  }
  // A TxId that another unflagged message has is a recurring one, or has had its refusal.
  static constexpr Rule changed_resend_rule = {
      "1", "1", "transaction_id_key, creditor_key",
      "transaction_id_key = ?2 AND transaction_id_key > 0 AND creditor_key = ?7 AND NOT EXISTS(SELECT 1 FROM "
      "payments "
      "WHERE transaction_id_key = ?2 AND transaction_id_key > 0 AND is_unflagged AND message_key != ?5)",
      false};
  for (const Rule& rule : {same_creditor_transaction_id_rule, transaction_id_rule, changed_resend_rule}) {
    if (message.unmatched_count > 0) apply_rule(message, rule, Scope::earlier_resends);
  }
}

void MessageMatcher::refuse_resends_with_recorded_dates(Message& message) {
  // By value_key, date_key, and either {transaction_id_key, 0} or {transaction_id_key > 0, instruction_key}.
  std::map<std::array<int64_t, 4>, std::string> references;
  static const std::string sql = fmt::format(
      "SELECT file_index, ledger_reference, {} FROM staged WHERE file_index BETWEEN ? AND ? AND "
      "(ledger_reference IS NULL) = ?",
      identity_columns);
  const std::string& member = sent_messages_.get_member();
  for (SqliteRows rows = connection_.execute_sql(sql, message.first_index, message.last_index, false);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(1);
    const TransactionKeys identity = read_identity(rows, 2);
    for (SqliteRows dates = connection_.execute_sql(
             "SELECT date_key FROM (SELECT date_key FROM payments INDEXED BY payments_by_reference WHERE "
             "reference_key = ?1 AND value_key = ?2 UNION SELECT date_key FROM bindings INDEXED BY "
             "bindings_by_ledger_reference WHERE account = ?3 AND ledger_reference = ?4 AND value_key = ?2 "
             "AND may_execute) WHERE date_key != ?5 AND (?6 OR EXISTS(SELECT 1 FROM payments INDEXED BY "
             "payments_by_reference WHERE reference_key = ?1 AND message_key = ?7))",
             compute_stable_key(member, reference), identity.value_key, member, reference, identity.date_key,
             message.is_flagged, message.message_key);
         dates.has_row(); dates.read_next_row()) {
      const int64_t date_key = dates.get_integer(0);
      const bool has_transaction_id = identity.transaction_id_key != 0;
      references[{identity.value_key, date_key, has_transaction_id, identity.instruction_key}] = reference;
      if (has_transaction_id)
        references[{identity.value_key, date_key, identity.transaction_id_key, 0}] = reference;
    }
  }
  if (references.empty()) return;
  for (SqliteRows rows = connection_.execute_sql(sql, message.first_index, message.last_index, true);
       rows.has_row(); rows.read_next_row()) {
    const TransactionKeys identity = read_identity(rows, 2);
    const auto find_reference = [&](int64_t transaction_id_key, int64_t instruction_key) {
      return references.find({identity.value_key, identity.date_key, transaction_id_key, instruction_key});
    };
    // As in has_same_identifiers, two TxIds decide, and otherwise the instruction_keys.
    auto match = identity.transaction_id_key != 0 ? find_reference(identity.transaction_id_key, 0)
                                                  : find_reference(1, identity.instruction_key);
    if (match == references.end()) match = find_reference(0, identity.instruction_key);
    if (match == references.end()) continue;
    --message.unmatched_count;
    connection_.execute_sql(refuse_shared_sql, match->second, rows.get_integer(0));
  }
}

void MessageMatcher::mark_provisional_transactions(Message& message) {
  static const std::string sql = fmt::format(mark_provisional_sql, format_shared_key_condition("staged"));
  mark_shared_deferred_claims();
  message.unmatched_count = 0;
  for (SqliteRows rows =
           connection_.execute_sql("SELECT file_index, ledger_reference, may_be_new, reference FROM staged "
                                   "WHERE file_index BETWEEN ? AND ? AND "
                                   "ledger_reference IS NOT NULL AND may_execute AND NOT is_shared",
                                   message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(1);
    if (!sent_messages_.is_provisional(connection_, reference)) continue;
    if (is_verified_ &&
        connection_.execute_sql("SELECT 1 FROM pending_references WHERE reference = ?", reference).has_row())
      continue;
    // Version 1 also recorded the flagged transactions that it refused after an incomplete search.
    if (rows.get_integer(2) == 0 && reference == rows.get_string(3) && read_last_created_at(reference) == 0) {
      connection_.execute_sql("UPDATE staged SET ledger_reference = NULL WHERE file_index = ?",
                              rows.get_integer(0));
      continue;
    }
    ++message.unmatched_count;
    connection_.execute_sql(sql, compute_stable_key(sent_messages_.get_member(), reference), reference,
                            rows.get_integer(0));
  }
}

Timestamp MessageMatcher::read_last_created_at(std::string_view ledger_reference) {
  return connection_
      .execute_sql("SELECT max(created_at) FROM payments WHERE reference_key = ?",
                   compute_stable_key(sent_messages_.get_member(), ledger_reference))
      .get_integer(0);
}

bool MessageMatcher::claim_reference(std::string_view ledger_reference, int64_t value_key, int64_t date_key,
                                     bool is_identified) {
  connection_.execute_sql("INSERT OR IGNORE INTO claims VALUES(?, ?, ?, ?)",
                          normalize_reference(ledger_reference), value_key, is_identified, date_key);
  return connection_.get_change_count() > 0;
}

bool MessageMatcher::claim_earlier_resend(const std::string& resend_reference, int64_t file_index) {
  const std::string reference =
      connection_.execute_sql("SELECT ledger_reference FROM staged WHERE file_index = ?", file_index)
          .get_string(0);
  return originals_by_resend_.try_emplace(resend_reference, reference).first->second == reference;
}

void MessageMatcher::match_references(Message& message) {
  bool has_binding = false;
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT file_index, reference, value_key, date_key FROM staged WHERE file_index BETWEEN ? AND ?",
           message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(1);
    const std::optional<Binding> binding = sent_messages_.find_binding(connection_, reference);
    if (!binding && !sent_messages_.has_payment(connection_, reference)) continue;
    if (!binding) claim_reference(reference, rows.get_integer(2), rows.get_integer(3));
    has_binding |= binding.has_value();
    --message.unmatched_count;
    connection_.execute_sql(
        "UPDATE staged SET ledger_reference = ?, is_certain = ?, may_execute = ? WHERE file_index = ?",
        binding ? binding->ledger_reference : reference, !binding || binding->is_certain,
        !binding || binding->may_execute, rows.get_integer(0));
  }
  if (!has_binding) return;
  // A reference belongs to the transaction that has it, before any resend that is bound to it.
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT file_index, ledger_reference, value_key, is_certain, may_execute, date_key FROM staged "
           "WHERE file_index BETWEEN ? AND ? AND ledger_reference != reference "
           "ORDER BY is_certain DESC, is_certain OR may_execute DESC, file_index",
           message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const StoredClaim claim{rows.get_integer(0), rows.get_string(1), rows.get_integer(2),
                            rows.get_integer(4) != 0, rows.get_integer(5)};
    if (rows.get_integer(3) != 0) {
      apply_stored_claim(claim);
    } else {
      deferred_claims_.emplace(std::pair(normalize_reference(claim.ledger_reference), claim.value_key),
                               claim);
    }
  }
}

void MessageMatcher::apply_stored_claim(const StoredClaim& claim) {
  if (!claim_reference(claim.ledger_reference, claim.value_key, claim.date_key))
    connection_.execute_sql("UPDATE staged SET is_shared = 1 WHERE file_index = ?", claim.file_index);
}

void MessageMatcher::mark_shared_deferred_claims() {
  std::set<std::pair<std::string, int64_t>> earlier_claims;
  for (const auto& [key, claim] : deferred_claims_) {
    const bool is_repeated = !earlier_claims.insert(key).second;
    connection_.execute_sql(
        "UPDATE staged SET is_shared = 1 WHERE file_index = ? AND "
        "(? OR EXISTS(SELECT 1 FROM claims WHERE claims.reference = ? AND claims.value_key = ?))",
        claim.file_index, is_repeated, key.first, claim.value_key);
  }
}

void MessageMatcher::claim_deferred_references() {
  for (const auto& [key, claim] : deferred_claims_) apply_stored_claim(claim);
}

bool MessageMatcher::grant_deferred_claim(std::string_view ledger_reference, int64_t value_key) {
  const auto [first, end] = deferred_claims_.equal_range({normalize_reference(ledger_reference), value_key});
  if (first == end || !first->second.may_execute) return false;
  deferred_claims_.erase(first);
  return true;
}

void MessageMatcher::apply_rule(Message& message, const Rule& rule, Scope scope) {
  if (rule.requires_unidentified_claim &&
      !connection_.execute_sql("SELECT 1 FROM claims WHERE NOT is_identified").has_row())
    return;
  const bool is_same_message = scope == Scope::same_message;
  // The record of a doubtful resend has no date_key, and counts only for its own MsgId.
  std::string scope_condition = is_same_message ? "message_key = ?5" : "date_key != 0";
  std::string transaction_filter = "ledger_reference IS NULL";
  std::string group_columns(rule.group_columns);
  if (scope == Scope::other_than_version_1)
    transaction_filter += fmt::format(" AND NOT {}", has_version_1_record);
  if (message.has_placeholder_id && !message.is_flagged) {
    transaction_filter += fmt::format(" AND ({} OR {})", rule.identifier_filter, has_no_identifier);
    // Without any identifier, equal messages of one file are separate payments.
    scope_condition += " AND +rowid <= ?11";
    group_columns += fmt::format(", {}", has_no_identifier);
  }
  const bool is_resend_scope = scope == Scope::earlier_resends || scope == Scope::resends_after_recovery;
  const bool is_settled_scope =
      scope == Scope::settled || scope == Scope::other_release || scope == Scope::adopted || is_resend_scope;
  if (is_resend_scope) {
    const bool is_after_recovery = scope == Scope::resends_after_recovery;
    // A resend without an entry counts only if this file sends it. Otherwise another host, which has not seen
    // it, could pay under the reference that this one gives up.
    // An equal one in a later message counts too, so that the order of the two does not decide the reference.
    const std::string unused_condition =
        is_after_recovery ? "0"
                          : fmt::format(
                                "{} OR ({:d} AND ?18 AND EXISTS(SELECT 1 FROM unused_resends WHERE "
                                "reference = payments.reference AND last_file_index > ?19))",
                                is_pending, rule.has_equal_values);
    // A payment without a marker can have been unflagged.
    scope_condition = fmt::format(
        "(is_settled OR {}) AND {} AND "
        "EXISTS(SELECT 1 FROM payments AS other INDEXED BY payments_by_reference WHERE "
        "other.reference_key = payments.reference_key AND {})",
        unused_condition, format_no_record_condition("other.is_unflagged"),
        is_after_recovery ? "other.marker_index > (SELECT unrevoked_index FROM counters)"
                          : "NOT other.is_imported");
    transaction_filter = is_after_recovery
                             ? "is_provisional AND (version_1_run_id IS NOT NULL OR origin_record_id BETWEEN "
                               "1 AND (SELECT last_revocable_record_id FROM counters))"
                             : "is_provisional AND transaction_id_key > 0";
    group_columns += ", origin_message_keys, can_settle";
  } else if (is_settled_scope) {
    // ?9 lists the messages in which the provisional reference was new, and ?10 is the last such record. ?12
    // is 1 if they were flagged, ?15 is the index of the marker, or 0, and ?16 is 1 if another host wrote it.
    static const std::string has_other_origin = format_no_record_condition(
        "other.is_origin AND instr(CAST(?9 AS TEXT), ',' || other.message_key || ',') > 0");
    if (scope == Scope::settled) {
      scope_condition = fmt::format(
          "(is_settled OR {} OR (?12 AND (is_foreign OR ?16) AND is_origin AND NOT is_unflagged AND "
          "marker_index > 0 AND (?15 = 0 OR marker_index < ?15))) AND {}",
          is_pending, has_other_origin);
    } else if (scope == Scope::adopted) {
      // Before verify_matches, the records do not say which payments have settled. One that was new in the
      // MsgId differs from all earlier ones there. ?20 is the transaction's last record in the MsgId.
      scope_condition = fmt::format(
          "message_key = ?5 AND ({:d} OR {} OR NOT {}) AND {} AND "
          "iif(instr(CAST(?9 AS TEXT), ',' || ?5 || ',') > 0, +rowid > ?10, NOT is_origin OR +rowid < ?20)",
          !is_verified_, is_pending, format_no_record_condition("other.is_settled"), has_other_origin);
    } else {
      scope_condition = "message_key = ?5 AND iif(length(?9) = 0, is_origin, is_imported AND +rowid > ?10)";
    }
    // ?17 is 1 if an unflagged message has declared this very transaction new. Equal values alone do not link
    // it to another payment that was declared new, such as last month's.
    if (scope == Scope::settled && rule.condition.find("instruction_key") == std::string_view::npos) {
      scope_condition +=
          " AND NOT (?17 AND is_origin AND is_unflagged AND message_key != ?5 AND NOT (?2 > 0 AND "
          "transaction_id_key = ?2))";
      group_columns += ", is_declared_new";
    }
    transaction_filter.replace(0, std::string_view("ledger_reference IS NULL").size(), "is_provisional");
    // ?13 and ?14 are the message and the run in which schema version 1 has recorded the provisional
    // reference.
    scope_condition +=
        " AND NOT EXISTS(SELECT 1 FROM transactions AS sibling INDEXED BY transactions_by_reference WHERE "
        "sibling.reference = payments.reference AND sibling.message_key = ?13 AND sibling.run_id = ?14)";
    group_columns +=
        ", origin_message_keys, is_unflagged, version_1_message_key, version_1_run_id, origin_marker_index, "
        "has_foreign_origin";
    // An InstrId alone does not refuse a transaction that an earlier run can still send.
    if (!rule.has_equal_values) {
      scope_condition +=
          " AND (creditor_key = ?7 OR message_key = ?5 OR (?2 > 0 AND transaction_id_key = ?2))";
      group_columns += ", creditor_key";
    }
  }
  // No other transaction can match, and each would scan all records of an instruction_key such as
  // NOTPROVIDED.
  if (rule.requires_unidentified_claim)
    transaction_filter += " AND value_key IN (SELECT value_key FROM claims WHERE NOT is_identified)";
  std::string candidate_sql = fmt::format(
      "SELECT reference, value_key, transaction_id_key, date_key, instruction_key, message_key, 0, 0, "
      "creditor_key, 0, 0, is_settled, rowid AS record_id, {} AS is_pending FROM payments WHERE {} AND {}",
      is_pending, rule.condition, scope_condition);
  const std::string other_candidate_sql = candidate_sql + " AND reference != ?8";
  // Of the attempts in other messages, an earlier one can have been rejected. The limit keeps the time
  // linear.
  const int64_t max_sorted_count = 64 + 8 * (message.last_index - message.first_index);
  if (!is_same_message) {
    candidate_sql = fmt::format(
        "SELECT * FROM (SELECT * FROM ({0} LIMIT ?6) ORDER BY is_settled DESC, is_pending DESC, record_id "
        "DESC LIMIT ?6) "
        "UNION ALL {0}",
        candidate_sql);
  }
  std::optional<SqliteRows> candidates;
  std::string last_match;  // Of the current group.
  for (SqliteRows rows = connection_.execute_sql(
           fmt::format("SELECT file_index, row_number() OVER (PARTITION BY {0} ORDER BY file_index), "
                       "count(*) OVER (PARTITION BY {0}), origin_message_keys, min(origin_record_id) OVER "
                       "(PARTITION BY {0}), "
                       "is_certain, is_unflagged, {1}, version_1_message_key, version_1_run_id, "
                       "origin_marker_index, has_foreign_origin, is_declared_new, {2}, can_settle, "
                       "max(message_record_id) OVER (PARTITION BY {0}) FROM staged "
                       "WHERE file_index BETWEEN ?1 AND ?2 AND {3} AND {4} ORDER BY {0}, file_index",
                       group_columns, has_no_identifier, identity_columns, transaction_filter, rule.filter),
           message.first_index, message.last_index, is_same_message);
       rows.has_row(); rows.read_next_row()) {
    const TransactionKeys identity = read_identity(rows, 13);
    const auto select_candidates = [&](const std::string& sql) {
      return connection_.execute_sql(
          sql, identity.value_key, identity.transaction_id_key, identity.date_key, identity.instruction_key,
          identity.message_key, max_sorted_count, identity.creditor_key, last_match, rows.get_string(3),
          rows.get_integer(4), rows.get_integer(7) != 0 ? last_earlier_record_id_ : INT64_MAX,
          !rows.get_string(3).empty() && rows.get_integer(6) == 0, rows.get_integer(8), rows.get_integer(9),
          rows.get_integer(10), rows.get_integer(11), rows.get_integer(12), rows.get_integer(23),
          message.last_index, rows.get_integer(24));
    };
    if (rows.get_integer(1) == 1) {
      candidates.reset();
      last_match.clear();
      candidates = select_candidates(candidate_sql);
    }
    SqliteRows& candidate = candidates.value();
    // A reused reference has several recorded payments, and the ledger's entry is at most one of them.
    const auto is_claimed = [&] {
      if (rule.requires_unidentified_claim) {
        return !connection_
                    .execute_sql(
                        "SELECT 1 FROM claims WHERE reference = ? AND value_key = ? AND NOT is_identified",
                        normalize_reference(candidate.get_string(0)), identity.value_key)
                    .has_row();
      }
      return connection_
          .execute_sql(
              "SELECT 1 FROM claims WHERE reference = ? AND (value_key = ? OR (? AND is_identified)) "
              "AND (NOT ? OR date_key = ?)",
              normalize_reference(candidate.get_string(0)), identity.value_key, !rule.has_equal_values,
              rule.ignores_claims_of_other_dates, identity.date_key)
          .has_row();
    };
    while (candidate.has_row() && is_claimed()) candidate.read_next_row();
    if (!candidate.has_row() && (rule.has_equal_values || last_match.empty())) continue;
    if (candidate.has_row()) last_match = candidate.get_string(0);
    if (scope == Scope::earlier_resends && !claim_earlier_resend(last_match, rows.get_integer(0))) continue;
    const TransactionKeys original = candidate.has_row() ? read_identity(candidate, 1) : TransactionKeys{};
    const bool is_certain = is_same_payment(identity, original);
    const bool is_shared =
        !claim_reference(last_match, identity.value_key, identity.date_key,
                         !rule.has_equal_values || has_same_identifiers(identity, original));
    --message.unmatched_count;
    if (is_settled_scope) {
      has_unverified_match_ |= !is_verified_ && scope != Scope::other_release && candidate.has_row() &&
                               candidate.get_integer(11) == 0;
      // An unflagged message has declared its payment new, which only an equal MsgId or TxId disproves.
      const bool is_identified = rows.get_integer(6) == 0 || identity.message_key == original.message_key ||
                                 (identity.transaction_id_key != 0 && original.transaction_id_key != 0);
      connection_.execute_sql(
          "UPDATE staged SET possible_original = ?, is_replacement = ?, is_provisional = 0 WHERE file_index "
          "= ?",
          last_match,
          rows.get_integer(5) != 0 && is_certain && !is_shared && is_identified &&
              (scope != Scope::settled || candidate.get_integer(11) != 0 || candidate.get_integer(13) != 0),
          rows.get_integer(0));
      continue;
    }
    if ((is_shared && (rule.ignores_claims_of_other_dates || rule.requires_unidentified_claim)) ||
        (!is_certain && !is_shared && grant_deferred_claim(last_match, identity.value_key))) {
      connection_.execute_sql(refuse_shared_sql, last_match, rows.get_integer(0));
      continue;
    }
    // A doubtful pairing is arbitrary unless it is the only possible one. The resend of a settled payment
    // would then pay again under the unused reference of another.
    const bool may_execute = is_certain || (message.is_flagged && rows.get_integer(2) == 1 &&
                                            identifies_original(identity, original) &&
                                            !select_candidates(other_candidate_sql).has_row());
    connection_.execute_sql(
        "UPDATE staged SET ledger_reference = ?, is_certain = ?, is_shared = ?, may_execute = ? "
        "WHERE file_index = ?",
        last_match, is_certain, is_shared, may_execute, rows.get_integer(0));
  }
}

void MessageMatcher::store_message(const Message& message) {
  connection_.execute_sql(
      "UPDATE staged SET ledger_reference = reference, is_certain = 1, is_origin = 1 WHERE file_index "
      "BETWEEN ? AND ? AND "
      "ledger_reference IS NULL AND may_be_new",
      message.first_index, message.last_index);
  // New payments are stored last, which tells Scope::adopted that they differ from the others.
  static const std::string sql = fmt::format(
      "SELECT reference, ledger_reference, is_certain, payload_key, created_at, may_execute, is_origin, {} "
      "FROM staged WHERE file_index BETWEEN ? AND ? AND ledger_reference IS NOT NULL ORDER BY is_origin, "
      "file_index",
      identity_columns);
  for (SqliteRows rows = connection_.execute_sql(sql, message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    PaymentRecord record{.reference = rows.get_string(0),
                         .ledger_reference = rows.get_string(1),
                         .identity = read_identity(rows, 7),
                         .payload_key = rows.get_integer(3),
                         .is_certain = rows.get_integer(2) != 0,
                         .may_execute = rows.get_integer(5) != 0,
                         .is_origin = rows.get_integer(6) != 0};
    if (record.may_execute) record.created_at = rows.get_integer(4);
    record.is_unflagged = record.is_certain && !message.is_flagged;
    const int64_t reference_key = compute_stable_key(sent_messages_.get_member(), record.ledger_reference);
    // The values of a doubtful resend must not pass for those of its original. They are kept only if the
    // resend can still execute, and the comparison of payloads can tell it from the original.
    record.keeps_values =
        record.is_certain ||
        (record.may_execute &&
         !connection_
              .execute_sql("SELECT 1 FROM payments WHERE reference_key = ? AND (is_settled OR value_key = ?)",
                           reference_key, record.identity.value_key)
              .has_row());
    if (!record.is_origin)
      connection_.execute_sql("INSERT OR IGNORE INTO original_references VALUES(?)", reference_key);
    log_.add_record(record);
  }
}

Binding MessageMatcher::read_binding(size_t index) {
  const SqliteRows rows = connection_.execute_sql(
      "SELECT ledger_reference, is_certain, payload_key, is_shared, created_at, may_execute, "
      "possible_original FROM staged "
      "WHERE file_index = ?",
      static_cast<int64_t>(index));
  Binding binding{rows.get_string(0), rows.get_integer(1) != 0, rows.get_integer(2),
                  rows.get_integer(3) != 0};
  if (rows.get_integer(4) == 0) binding.last_created_at = read_last_created_at(binding.ledger_reference);
  binding.may_execute = rows.get_integer(5) != 0;
  binding.possible_original = rows.get_string(6);
  return binding;
}

}  // namespace lemark
