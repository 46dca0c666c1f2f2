#include "tools/payments/message_matcher.h"

#include "api/reference.h"

namespace lemark {
namespace {

// A write transaction ends after the message that reaches this count.
constexpr int64_t transactions_per_commit = 32'768;

constexpr const char* temporary_schema = R"(
  CREATE TEMP TABLE IF NOT EXISTS staged(file_index INTEGER PRIMARY KEY, message_index INTEGER, reference BLOB,
      created_at INTEGER, payload_key INTEGER, is_flagged INTEGER, may_be_new INTEGER, value_key INTEGER,
      transaction_id_key INTEGER, date_key INTEGER, instruction_key INTEGER, message_key INTEGER,
      has_instruction_id INTEGER, has_end_to_end_id INTEGER,
      ledger_reference BLOB, is_certain INTEGER DEFAULT 0, is_shared INTEGER DEFAULT 0);
  CREATE TEMP TABLE IF NOT EXISTS claims(reference BLOB, value_key INTEGER, is_identified INTEGER,
      PRIMARY KEY(reference, value_key)) WITHOUT ROWID)";

// Reads the columns from value_key to has_end_to_end_id.
PaymentIdentity read_identity(const SqliteRows& rows, int first_column) {
  return {rows.get_integer(first_column),         rows.get_integer(first_column + 1),
          rows.get_integer(first_column + 2),     rows.get_integer(first_column + 3),
          rows.get_integer(first_column + 4),     rows.get_integer(first_column + 5) != 0,
          rows.get_integer(first_column + 6) != 0};
}

}  // namespace

// Pairs unmatched transactions with the recorded payments that no transaction of the message has claimed.
struct MessageMatcher::Rule {
  // Of the transactions that the rule applies to. ?3 is 1 if only their own MsgId is searched.
  std::string_view filter;
  // The columns that `condition` depends on. Transactions that agree in them share one scan of `payments`.
  std::string_view group_columns;
  // ?1 to ?4 are the transaction's value_key, transaction_id_key, date_key and instruction_key.
  std::string_view condition;
  // Without it, nothing tells which transaction of a group is the resend, so none of them is a new payment.
  bool has_equal_values = true;
};

MessageMatcher::MessageMatcher(SentMessages& sent_messages, SqliteConnection& connection)
    : sent_messages_(sent_messages), connection_(connection) {
  connection_.execute_script(temporary_schema);
  connection_.execute_sql("DELETE FROM staged");
}

void MessageMatcher::stage_transaction(const PaymentInstruction& instruction, const PaymentIdentity& identity,
                                       bool may_be_new) {
  const TransferRequest& transfer = instruction.transfer;
  const ResendFlag flag = instruction.identifiers.resend_flag;
  connection_.execute_sql("INSERT INTO staged VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, NULL, 0, 0)",
                          staged_count_++, static_cast<int64_t>(instruction.message_index),
                          transfer.reference,
                          flag == ResendFlag::duplicate ? 0 : static_cast<int64_t>(transfer.created_at),
                          compute_payload_key(compute_sha256({to_byte_view(transfer.payload)})),
                          flag != ResendFlag::none, may_be_new, identity.value_key,
                          identity.transaction_id_key, identity.date_key, identity.instruction_key,
                          identity.message_key, identity.has_instruction_id, identity.has_end_to_end_id);
}

void MessageMatcher::bind_transactions() {
  for (int64_t index = 0; index < staged_count_;) {
    const int64_t end_index = std::min(index + transactions_per_commit, staged_count_);
    sent_messages_.write_records(connection_, [&] {
      while (index < end_index) {
        const Message message = read_message(index);
        bind_message(message);
        index = message.last_index + 1;
      }
    });
  }
}

MessageMatcher::Message MessageMatcher::read_message(int64_t first_index) {
  SqliteRows rows = connection_.execute_sql(
      "SELECT message_index, message_key, is_flagged FROM staged WHERE file_index >= ? ORDER BY file_index",
      first_index);
  Message message{first_index, first_index - 1, rows.get_integer(1), rows.get_integer(2) != 0};
  for (const int64_t message_index = rows.get_integer(0);
       rows.has_row() && rows.get_integer(0) == message_index; rows.read_next_row()) {
    ++message.last_index;
    ++message.unmatched_count;
  }
  return message;
}

void MessageMatcher::bind_message(Message message) {
  // From the closest match to the loosest. Another TxId makes another payment, unless all else is equal.
  static constexpr Rule rules[] = {
      {"1", "value_key, transaction_id_key, date_key, instruction_key",
       "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3 AND instruction_key = ?4"},
      {"transaction_id_key > 0", "value_key, date_key, instruction_key",
       "value_key = ?1 AND transaction_id_key = 0 AND date_key = ?3 AND instruction_key = ?4"},
      {"transaction_id_key = 0", "value_key, date_key, instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3"},
      {"1", "value_key, transaction_id_key, date_key",
       "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3"},
      {"transaction_id_key > 0 AND (has_instruction_id OR (is_flagged AND ?3))",
       "value_key, date_key, instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3"},
      {"1", "value_key, transaction_id_key", "value_key = ?1 AND transaction_id_key = ?2"},
      {"transaction_id_key > 0", "value_key", "value_key = ?1 AND transaction_id_key = 0"},
      {"transaction_id_key = 0", "value_key", "value_key = ?1 AND transaction_id_key > 0"},
      {"transaction_id_key > 0", "transaction_id_key", "transaction_id_key = ?2 AND transaction_id_key > 0",
       false},
      {"(has_instruction_id OR ?3)", "instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 0", false},
      {"(has_instruction_id OR ?3) AND transaction_id_key = 0", "instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1", false},
  };
  connection_.execute_sql("DELETE FROM claims");
  match_references(message);
  const bool is_known =
      connection_.execute_sql("SELECT 1 FROM messages WHERE message_key = ?", message.message_key).has_row();
  for (const Rule& rule : rules) {
    if (is_known && message.unmatched_count > 0) apply_rule(message, rule, true);
    if (message.is_flagged && message.unmatched_count > 0) apply_rule(message, rule, false);
  }
  store_message(message);
}

bool MessageMatcher::claim_reference(std::string_view ledger_reference, int64_t value_key,
                                     bool is_identified) {
  connection_.execute_sql("INSERT OR IGNORE INTO claims VALUES(?, ?, ?)",
                          normalize_reference(ledger_reference), value_key, is_identified);
  return connection_.get_change_count() > 0;
}

void MessageMatcher::match_references(Message& message) {
  bool has_binding = false;
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT file_index, reference, value_key FROM staged WHERE file_index BETWEEN ? AND ?",
           message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(1);
    const std::optional<Binding> binding = sent_messages_.find_binding(connection_, reference);
    if (!binding && !sent_messages_.has_payment(connection_, reference)) continue;
    if (!binding) claim_reference(reference, rows.get_integer(2));
    has_binding |= binding.has_value();
    --message.unmatched_count;
    connection_.execute_sql("UPDATE staged SET ledger_reference = ?, is_certain = ? WHERE file_index = ?",
                            binding ? binding->ledger_reference : reference, !binding || binding->is_certain,
                            rows.get_integer(0));
  }
  if (!has_binding) return;
  // A reference belongs to the transaction that has it, before any resend that is bound to it.
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT file_index, ledger_reference, value_key FROM staged WHERE file_index BETWEEN ? AND ? AND "
           "ledger_reference != reference ORDER BY is_certain DESC, file_index",
           message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    if (!claim_reference(rows.get_string(1), rows.get_integer(2)))
      connection_.execute_sql("UPDATE staged SET is_shared = 1 WHERE file_index = ?", rows.get_integer(0));
  }
}

void MessageMatcher::apply_rule(Message& message, const Rule& rule, bool is_same_message) {
  // The record of a doubtful resend has no date_key, and counts only for its own MsgId.
  std::string candidate_sql = fmt::format(
      "SELECT reference, value_key, transaction_id_key, date_key, instruction_key, message_key, 0, 0, "
      "is_settled, rowid AS record_id FROM payments WHERE {} AND {}",
      rule.condition, is_same_message ? "message_key = ?5" : "date_key != 0");
  // Of the attempts in other messages, an earlier one can have been rejected. The limit keeps the time
  // linear.
  const int64_t max_sorted_count = 64 + 8 * (message.last_index - message.first_index);
  if (!is_same_message) {
    candidate_sql = fmt::format(
        "SELECT * FROM (SELECT * FROM ({0} LIMIT ?6) ORDER BY is_settled DESC, record_id DESC LIMIT ?6) "
        "UNION ALL {0}",
        candidate_sql);
  }
  std::optional<SqliteRows> candidates;
  std::string last_match;  // Of the current group.
  for (SqliteRows rows = connection_.execute_sql(
           fmt::format(
               "SELECT file_index, row_number() OVER (PARTITION BY {0} ORDER BY file_index), value_key, "
               "transaction_id_key, date_key, instruction_key, message_key, has_instruction_id, "
               "has_end_to_end_id FROM staged WHERE file_index BETWEEN ?1 AND ?2 AND "
               "ledger_reference IS NULL AND {1} ORDER BY {0}, file_index",
               rule.group_columns, rule.filter),
           message.first_index, message.last_index, is_same_message);
       rows.has_row(); rows.read_next_row()) {
    const PaymentIdentity identity = read_identity(rows, 2);
    if (rows.get_integer(1) == 1) {
      candidates.reset();
      last_match.clear();
      candidates = connection_.execute_sql(candidate_sql, identity.value_key, identity.transaction_id_key,
                                           identity.date_key, identity.instruction_key, identity.message_key,
                                           max_sorted_count);
    }
    SqliteRows& candidate = candidates.value();
    // A reused reference has several recorded payments, and the ledger's entry is at most one of them.
    const auto is_claimed = [&] {
      return connection_
          .execute_sql(
              "SELECT 1 FROM claims WHERE reference = ? AND (value_key = ? OR (? AND is_identified))",
              normalize_reference(candidate.get_string(0)), identity.value_key, !rule.has_equal_values)
          .has_row();
    };
    while (candidate.has_row() && is_claimed()) candidate.read_next_row();
    if (!candidate.has_row() && (rule.has_equal_values || last_match.empty())) continue;
    if (candidate.has_row()) last_match = candidate.get_string(0);
    const PaymentIdentity original = candidate.has_row() ? read_identity(candidate, 1) : PaymentIdentity{};
    const bool is_certain = is_same_payment(identity, original);
    const bool is_shared = !claim_reference(
        last_match, identity.value_key, !rule.has_equal_values || has_same_identifiers(identity, original));
    --message.unmatched_count;
    connection_.execute_sql(
        "UPDATE staged SET ledger_reference = ?, is_certain = ?, is_shared = ? WHERE file_index = ?",
        last_match, is_certain, is_shared, rows.get_integer(0));
  }
}

void MessageMatcher::store_message(const Message& message) {
  connection_.execute_sql(
      "UPDATE staged SET ledger_reference = reference, is_certain = 1 WHERE file_index BETWEEN ? AND ? AND "
      "ledger_reference IS NULL AND may_be_new",
      message.first_index, message.last_index);
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT reference, ledger_reference, is_certain, payload_key, created_at, value_key, "
           "transaction_id_key, date_key, instruction_key, message_key, has_instruction_id, "
           "has_end_to_end_id "
           "FROM staged WHERE file_index BETWEEN ? AND ? AND ledger_reference IS NOT NULL",
           message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(0);
    const std::string ledger_reference = rows.get_string(1);
    PaymentIdentity identity = read_identity(rows, 5);
    // The values of a doubtful resend must not pass for those of its original.
    if (rows.get_integer(2) == 0) identity.value_key = identity.date_key = 0;
    sent_messages_.insert_payment(connection_, ledger_reference, identity, rows.get_integer(4));
    if (reference == ledger_reference) continue;
    connection_.execute_sql("INSERT OR IGNORE INTO bindings VALUES(?, ?, ?, ?, ?)",
                            sent_messages_.get_member(), normalize_reference(reference), ledger_reference,
                            rows.get_integer(2), rows.get_integer(3));
  }
}

Binding MessageMatcher::read_binding(size_t index) {
  const SqliteRows rows = connection_.execute_sql(
      "SELECT ledger_reference, is_certain, payload_key, is_shared, created_at FROM staged WHERE file_index "
      "= ?",
      static_cast<int64_t>(index));
  Binding binding{rows.get_string(0), rows.get_integer(1) != 0, rows.get_integer(2),
                  rows.get_integer(3) != 0};
  if (rows.get_integer(4) == 0) {
    binding.last_created_at =
        connection_
            .execute_sql("SELECT max(created_at) FROM payments WHERE reference_key = ?",
                         compute_stable_key(sent_messages_.get_member(), binding.ledger_reference))
            .get_integer(0);
  }
  return binding;
}

}  // namespace lemark
