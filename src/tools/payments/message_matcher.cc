#include "tools/payments/message_matcher.h"

#include "api/reference.h"
#include "tools/payments/iso20022_schema.h"

namespace lemark {
namespace {

// A write transaction ends after the message that reaches this count.
constexpr int64_t transactions_per_commit = 32'768;

constexpr const char* temporary_schema = R"(
  CREATE TEMP TABLE IF NOT EXISTS staged(file_index INTEGER PRIMARY KEY, message_index INTEGER, reference BLOB,
      created_at INTEGER, payload_key INTEGER, is_flagged INTEGER, may_be_new INTEGER, value_key INTEGER,
      transaction_id_key INTEGER, date_key INTEGER, instruction_key INTEGER, message_key INTEGER,
      has_instruction_id INTEGER, has_end_to_end_id INTEGER, creditor_key INTEGER,
      instructed_agent_key INTEGER, has_placeholder_id INTEGER,
      ledger_reference BLOB, is_certain INTEGER DEFAULT 0, is_shared INTEGER DEFAULT 0,
      may_execute INTEGER DEFAULT 1, is_provisional INTEGER DEFAULT 0, is_unflagged INTEGER DEFAULT 0,
      first_record_id INTEGER DEFAULT 0);
  CREATE TEMP TABLE IF NOT EXISTS claims(reference BLOB, value_key INTEGER, is_identified INTEGER,
      PRIMARY KEY(reference, value_key)) WITHOUT ROWID)";

// True for a row of `staged` whose MsgId and identifiers have a record of schema version 1.
constexpr std::string_view has_version_1_record =
    "EXISTS(SELECT 1 FROM payments INDEXED BY payments_by_value WHERE value_key = 0 AND date_key = 0 AND "
    "is_imported AND "
    "transaction_id_key = staged.transaction_id_key AND instruction_key = staged.instruction_key AND "
    "message_key = staged.message_key)";

// Reads the columns from value_key to creditor_key.
PaymentIdentity read_identity(const SqliteRows& rows, int first_column) {
  return {rows.get_integer(first_column),          rows.get_integer(first_column + 1),
          rows.get_integer(first_column + 2),      rows.get_integer(first_column + 3),
          rows.get_integer(first_column + 4),      rows.get_integer(first_column + 5) != 0,
          rows.get_integer(first_column + 6) != 0, rows.get_integer(first_column + 7)};
}

// True if `resend` has the creditor of `original`, and shares an identifier with it that is no placeholder.
// The record of a doubtful resend, or one of schema version 1, has no value_key and identifies nothing.
bool identifies_original(const PaymentIdentity& resend, const PaymentIdentity& original) {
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
  // Also applies to an unflagged message whose MsgId is a placeholder: `condition` must compare an
  // identifier.
  std::string_view identifier_filter;
  // The columns that `condition` depends on. Transactions that agree in them share one scan of `payments`.
  std::string_view group_columns;
  // ?1 to ?4 are the transaction's value_key, transaction_id_key, date_key and instruction_key, and ?7 is its
  // creditor_key.
  std::string_view condition;
  // Without it, nothing tells which transaction of a group is the resend, so none of them is a new payment.
  bool has_equal_values = true;
  // In Scope::settled_after_unflagged, the condition for a payment with another MsgId.
  std::string_view other_message_condition = "0";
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
  connection_.execute_sql(
      "INSERT INTO staged VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, NULL, 0, 0, 1, 0, 0, 0)",
      staged_count_++, static_cast<int64_t>(instruction.message_index), transfer.reference,
      flag == ResendFlag::duplicate ? 0 : static_cast<int64_t>(transfer.created_at),
      compute_payload_key(compute_sha256({to_byte_view(transfer.payload)})), flag != ResendFlag::none,
      may_be_new, identity.value_key, identity.transaction_id_key, identity.date_key,
      identity.instruction_key, identity.message_key, identity.has_instruction_id, identity.has_end_to_end_id,
      identity.creditor_key, identity.instructed_agent_key,
      is_placeholder(instruction.identifiers.message_id));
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
  static constexpr Rule rules[] = {
      {"1", "(transaction_id_key > 0 OR has_instruction_id OR has_end_to_end_id)",
       "value_key, transaction_id_key, date_key, instruction_key",
       "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3 AND instruction_key = ?4", true,
       "(is_imported OR transaction_id_key > 0)"},
      {"transaction_id_key > 0", has_instruction_key, "value_key, date_key, instruction_key",
       "value_key = ?1 AND transaction_id_key = 0 AND date_key = ?3 AND instruction_key = ?4"},
      {"transaction_id_key = 0", has_instruction_key, "value_key, date_key, instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3"},
      {"1", "transaction_id_key > 0", "value_key, transaction_id_key, date_key",
       "value_key = ?1 AND transaction_id_key = ?2 AND date_key = ?3", true, "transaction_id_key > 0"},
      {"transaction_id_key > 0 AND (has_instruction_id OR (is_flagged AND ?3))", "0",
       "value_key, date_key, instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND +value_key = ?1 AND date_key = ?3"},
      {"1", "transaction_id_key > 0", "value_key, transaction_id_key",
       "value_key = ?1 AND transaction_id_key = ?2"},
      {"transaction_id_key > 0", "0", "value_key", "value_key = ?1 AND transaction_id_key = 0"},
      {"transaction_id_key = 0", "0", "value_key", "value_key = ?1 AND transaction_id_key > 0"},
      {"transaction_id_key > 0", "1", "transaction_id_key",
       "transaction_id_key = ?2 AND transaction_id_key > 0", false},
      {"(has_instruction_id OR (?3 AND has_end_to_end_id))", "0", "instruction_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 0", false},
      {"(has_instruction_id OR (?3 AND has_end_to_end_id)) AND transaction_id_key = 0", "0",
       "instruction_key", "instruction_key = ?4 AND (transaction_id_key > 0) = 1", false},
      // With fewer identifiers, the creditor must be equal too.
      {"?3", has_instruction_key, "instruction_key, creditor_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 0 AND creditor_key = ?7", false},
      {"?3 AND transaction_id_key = 0", has_instruction_key, "instruction_key, creditor_key",
       "instruction_key = ?4 AND (transaction_id_key > 0) = 1 AND creditor_key = ?7", false},
  };
  connection_.execute_sql("DELETE FROM claims");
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
    mark_provisional_transactions(message);
    for (const Rule& rule : rules) {
      if (message.unmatched_count > 0) apply_rule(message, rule, Scope::settled);
      if (message.unmatched_count > 0) apply_rule(message, rule, Scope::settled_after_unflagged);
    }
  }
  store_message(message);
}

void MessageMatcher::mark_provisional_transactions(Message& message) {
  message.unmatched_count = 0;
  for (SqliteRows rows =
           connection_.execute_sql(fmt::format("SELECT file_index, ledger_reference, may_be_new FROM staged "
                                               "WHERE file_index BETWEEN ? AND ? AND "
                                               "ledger_reference IS NOT NULL AND (may_execute OR NOT {})",
                                               has_version_1_record),
                                   message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(1);
    if (!sent_messages_.is_provisional(connection_, reference)) continue;
    ++message.unmatched_count;
    // Version 1 also recorded the flagged transactions that it refused after an incomplete search.
    const bool is_unbound = rows.get_integer(2) == 0 && read_last_created_at(reference) == 0;
    const SqliteRows records = connection_.execute_sql(
        "SELECT max(is_unflagged), min(iif(is_imported, NULL, rowid)) FROM payments WHERE reference_key = ?",
        compute_stable_key(sent_messages_.get_member(), reference));
    connection_.execute_sql(
        "UPDATE staged SET is_provisional = 1, is_unflagged = ?, first_record_id = ?, "
        "ledger_reference = iif(? AND ledger_reference = reference, NULL, ledger_reference) WHERE file_index "
        "= ?",
        records.get_integer(0), records.get_integer(1), is_unbound, rows.get_integer(0));
  }
}

void MessageMatcher::replace_provisional_reference(int64_t index, std::string_view settled_reference,
                                                   bool is_certain) {
  const SqliteRows rows = connection_.execute_sql(
      "SELECT reference, ledger_reference, is_certain FROM staged WHERE file_index = ?", index);
  connection_.execute_sql("DELETE FROM bindings WHERE account = ? AND reference = ?",
                          sent_messages_.get_member(), normalize_reference(rows.get_string(0)));
  // A later resend must not be sent under the unused reference. After a doubtful match, that can be
  // another's.
  if (rows.get_integer(2) == 0) return;
  connection_.execute_sql("DELETE FROM bindings WHERE account = ? AND reference = ?",
                          sent_messages_.get_member(), normalize_reference(settled_reference));
  connection_.execute_sql(
      "UPDATE bindings INDEXED BY bindings_by_ledger_reference SET ledger_reference = ?, is_certain = "
      "is_certain AND ? WHERE account = ? AND ledger_reference = ?",
      settled_reference, is_certain, sent_messages_.get_member(), rows.get_string(1));
  connection_.execute_sql("DELETE FROM payments WHERE reference_key = ?",
                          compute_stable_key(sent_messages_.get_member(), rows.get_string(1)));
}

Timestamp MessageMatcher::read_last_created_at(std::string_view ledger_reference) {
  return connection_
      .execute_sql("SELECT max(created_at) FROM payments WHERE reference_key = ?",
                   compute_stable_key(sent_messages_.get_member(), ledger_reference))
      .get_integer(0);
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
    connection_.execute_sql(
        "UPDATE staged SET ledger_reference = ?, is_certain = ?, may_execute = ? WHERE file_index = ?",
        binding ? binding->ledger_reference : reference, !binding || binding->is_certain,
        !binding || binding->may_execute, rows.get_integer(0));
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

void MessageMatcher::apply_rule(Message& message, const Rule& rule, Scope scope) {
  const bool is_same_message = scope == Scope::same_message;
  // The record of a doubtful resend has no date_key, and counts only for its own MsgId.
  std::string scope_condition = is_same_message ? "message_key = ?5" : "date_key != 0";
  std::string transaction_filter = "ledger_reference IS NULL";
  std::string group_columns(rule.group_columns);
  if (scope == Scope::other_than_version_1)
    transaction_filter += fmt::format(" AND NOT {}", has_version_1_record);
  const bool is_settled_scope = scope == Scope::settled || scope == Scope::settled_after_unflagged;
  if (is_settled_scope) {
    // A payment that was recorded before the provisional reference (?9), or that this sender bound with the
    // same MsgId, is already known to be another payment.
    scope_condition = fmt::format("is_settled AND +rowid > ?9 AND iif(message_key = ?5, is_imported, {})",
                                  scope == Scope::settled ? "1" : rule.other_message_condition);
    transaction_filter = fmt::format("is_provisional AND is_unflagged = {:d}", scope != Scope::settled);
    // An InstrId alone does not refuse a transaction that an earlier run can still send.
    if (!rule.has_equal_values) {
      scope_condition +=
          " AND (creditor_key = ?7 OR message_key = ?5 OR (?2 > 0 AND transaction_id_key = ?2))";
      group_columns += ", creditor_key";
    }
  }
  std::string candidate_sql = fmt::format(
      "SELECT reference, value_key, transaction_id_key, date_key, instruction_key, message_key, 0, 0, "
      "creditor_key, is_settled, rowid AS record_id FROM payments WHERE {} AND {}",
      rule.condition, scope_condition);
  const std::string other_candidate_sql = candidate_sql + " AND reference != ?8";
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
               "has_end_to_end_id, creditor_key, count(*) OVER (PARTITION BY {0}), "
               "min(first_record_id) OVER (PARTITION BY {0}) FROM staged "
               "WHERE file_index BETWEEN ?1 AND ?2 AND {1} AND {2} AND {3} ORDER BY {0}, file_index",
               group_columns, transaction_filter, rule.filter,
               message.has_placeholder_id && !message.is_flagged ? rule.identifier_filter : "1"),
           message.first_index, message.last_index, is_same_message);
       rows.has_row(); rows.read_next_row()) {
    const PaymentIdentity identity = read_identity(rows, 2);
    const auto select_candidates = [&](const std::string& sql) {
      return connection_.execute_sql(sql, identity.value_key, identity.transaction_id_key, identity.date_key,
                                     identity.instruction_key, identity.message_key, max_sorted_count,
                                     identity.creditor_key, last_match, rows.get_integer(11));
    };
    if (rows.get_integer(1) == 1) {
      candidates.reset();
      last_match.clear();
      candidates = select_candidates(candidate_sql);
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
    if (is_settled_scope) replace_provisional_reference(rows.get_integer(0), last_match, is_certain);
    // A doubtful pairing is arbitrary unless it is the only possible one. The resend of a settled payment
    // would then pay again under the unused reference of another.
    const bool may_execute = is_certain || (message.is_flagged && rows.get_integer(10) == 1 &&
                                            identifies_original(identity, original) &&
                                            !select_candidates(other_candidate_sql).has_row());
    --message.unmatched_count;
    connection_.execute_sql(
        "UPDATE staged SET ledger_reference = ?, is_certain = ?, is_shared = ?, may_execute = ?, "
        "is_provisional = 0 WHERE file_index = ?",
        last_match, is_certain, is_shared, may_execute, rows.get_integer(0));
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
           "has_end_to_end_id, creditor_key, instructed_agent_key, may_execute "
           "FROM staged WHERE file_index BETWEEN ? AND ? AND ledger_reference IS NOT NULL",
           message.first_index, message.last_index);
       rows.has_row(); rows.read_next_row()) {
    const std::string reference = rows.get_string(0);
    const std::string ledger_reference = rows.get_string(1);
    PaymentIdentity identity = read_identity(rows, 5);
    const bool is_certain = rows.get_integer(2) != 0;
    const bool may_execute = rows.get_integer(14) != 0;
    if (reference != ledger_reference) {
      connection_.execute_sql("INSERT OR IGNORE INTO bindings VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                              sent_messages_.get_member(), normalize_reference(reference), ledger_reference,
                              is_certain, rows.get_integer(3), may_execute, identity.value_key,
                              identity.date_key, identity.creditor_key, rows.get_integer(13));
    }
    // The values of a doubtful resend must not pass for those of its original. They are kept only if the
    // resend can still execute, and the comparison of payloads can tell it from the original.
    const bool keeps_values =
        is_certain ||
        (may_execute &&
         !connection_
              .execute_sql("SELECT 1 FROM payments WHERE reference_key = ? AND (is_settled OR value_key = ?)",
                           compute_stable_key(sent_messages_.get_member(), ledger_reference),
                           identity.value_key)
              .has_row());
    if (!keeps_values) identity.value_key = identity.date_key = 0;
    sent_messages_.insert_payment(connection_, ledger_reference, identity,
                                  may_execute ? rows.get_integer(4) : 0, false,
                                  is_certain && !message.is_flagged);
  }
}

Binding MessageMatcher::read_binding(size_t index) {
  const SqliteRows rows = connection_.execute_sql(
      "SELECT ledger_reference, is_certain, payload_key, is_shared, created_at, may_execute FROM staged "
      "WHERE file_index = ?",
      static_cast<int64_t>(index));
  Binding binding{rows.get_string(0), rows.get_integer(1) != 0, rows.get_integer(2),
                  rows.get_integer(3) != 0};
  if (rows.get_integer(4) == 0) binding.last_created_at = read_last_created_at(binding.ledger_reference);
  binding.may_execute = rows.get_integer(5) != 0;
  return binding;
}

}  // namespace lemark
