#include "tools/payments/message_log.h"

#include <charconv>

#include "api/reference.h"
#include "common/codec.h"
#include "tools/payments/blocking_calls.h"

namespace lemark {
namespace {

constexpr char marker_version = 1;
constexpr size_t max_concurrent_marker_count = 256;
constexpr int max_failed_round_count = 100;

std::string format_marker_reference(int64_t message_key, int64_t sequence) {
  return fmt::format("{}{:016x}/{}", marker_reference_prefix, static_cast<uint64_t>(message_key), sequence);
}

std::vector<PaymentRecord> decode_records(ByteView encoded) {
  std::vector<PaymentRecord> records;
  for (ByteReader reader(encoded); !reader.get_remaining().empty();)
    reader.read_fields(records.emplace_back());
  return records;
}

// The records of a marker, for comparison with revoked records of the same MsgId.
class CommittedRecords {
 public:
  explicit CommittedRecords(const std::vector<PaymentRecord>& records) {
    for (const PaymentRecord& record : records) {
      const TransactionKeys& identity = record.identity;
      ledger_references_.emplace(normalize_reference(record.reference), record.ledger_reference);
      ledger_references_.emplace(normalize_reference(record.ledger_reference), record.ledger_reference);
      value_and_instruction_keys_.emplace(identity.value_key, identity.instruction_key);
      keys_.insert({identity.value_key, identity.instruction_key, identity.transaction_id_key});
      if (identity.transaction_id_key == 0)
        keys_without_transaction_id_.insert({identity.value_key, identity.instruction_key});
    }
  }

  // True if the marker can have the payment of `record` under another ledger reference. It covers each pair
  // that a rule of MessageMatcher can link.
  bool conflicts_with_record(const PaymentRecord& record) const {
    for (const std::string& reference : {record.reference, record.ledger_reference}) {
      if (const auto entry = ledger_references_.find(normalize_reference(reference));
          entry != ledger_references_.end())
        return entry->second != record.ledger_reference;
    }
    const TransactionKeys& identity = record.identity;
    const bool has_transaction_id = identity.transaction_id_key != 0;
    const std::set<int64_t>& keys = has_transaction_id ? keys_without_transaction_id_ : keys_;
    return keys.contains(identity.value_key) || keys.contains(identity.instruction_key) ||
           (has_transaction_id && keys_.contains(identity.transaction_id_key)) ||
           value_and_instruction_keys_.contains({identity.value_key, identity.instruction_key});
  }

 private:
  std::map<std::string, std::string> ledger_references_;  // By normalized reference.
  std::set<std::pair<int64_t, int64_t>> value_and_instruction_keys_;
  std::set<int64_t> keys_;
  std::set<int64_t> keys_without_transaction_id_;
};

}  // namespace

MessageLog::MessageLog(Client& client, SentMessages& sent_messages, SqliteConnection& connection,
                       const RecoveryGuard& recovery_guard)
    : client_(client),
      sent_messages_(sent_messages),
      connection_(connection),
      recovery_guard_(recovery_guard) {}

std::optional<int64_t> MessageLog::parse_message_key(std::string_view reference) {
  if (!reference.starts_with(marker_reference_prefix)) return std::nullopt;
  reference.remove_prefix(marker_reference_prefix.size());
  uint64_t key = 0;
  std::from_chars(reference.data(), reference.data() + reference.size(), key, 16);
  return key == 0 ? std::nullopt : std::optional(static_cast<int64_t>(key));
}

bool MessageLog::is_unread_marker(SqliteConnection& connection, std::string_view reference) {
  const std::optional<int64_t> message_key = parse_message_key(reference);
  int64_t sequence = 0;
  const std::string_view digits = reference.substr(reference.rfind('/') + 1);
  std::from_chars(digits.data(), digits.data() + digits.size(), sequence);
  return message_key &&
         !connection
              .execute_sql(
                  "SELECT 1 FROM messages WHERE message_key = ? AND marker_count > ? AND NOT is_outdated",
                  *message_key, sequence)
              .has_row();
}

void MessageLog::add_record(const PaymentRecord& record) {
  const SentMessages::Insertions insertions = sent_messages_.insert_record(connection_, record, false);
  if (record.identity.message_key == 0) return;
  if (insertions.has_new_binding || insertions.has_new_payment ||
      (insertions.has_update && sent_messages_.is_provisional(connection_, record.ledger_reference)))
    queue_record(record, insertions, false);
}

std::vector<int64_t> MessageLog::add_replacement(PaymentRecord replacement) {
  std::vector<int64_t> message_keys;
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT DISTINCT message_key FROM payments WHERE reference_key = ? AND message_key != 0",
           compute_stable_key(sent_messages_.get_member(), replacement.reference));
       rows.has_row(); rows.read_next_row())
    message_keys.push_back(rows.get_integer(0));
  sent_messages_.insert_record(connection_, replacement, false);
  for (const int64_t message_key : message_keys) {
    replacement.identity.message_key = message_key;
    queue_record(replacement, {}, false);
  }
  return message_keys;
}

void MessageLog::queue_record(const PaymentRecord& record, SentMessages::Insertions insertions,
                              bool is_revoked) {
  connection_.execute_sql("INSERT INTO unpublished VALUES(NULL, ?, ?, ?, ?, ?)", record.identity.message_key,
                          to_string_view(encode_fields(record)), insertions.has_new_binding,
                          insertions.has_new_payment, is_revoked);
}

int64_t MessageLog::read_discard_count() {
  return connection_.execute_sql("SELECT discard_count FROM counters").get_integer(0);
}

int64_t MessageLog::read_marker_count(int64_t message_key) {
  return connection_.execute_sql("SELECT max(marker_count) FROM messages WHERE message_key = ?", message_key)
      .get_integer(0);
}

// A disaster recovery can have revoked the markers of these messages, and other senders can replace them.
std::vector<int64_t> MessageLog::list_outdated_messages(const std::vector<int64_t>& message_keys) {
  std::vector<int64_t> outdated_keys;
  std::ranges::copy_if(message_keys, std::back_inserter(outdated_keys), [this](int64_t message_key) {
    return connection_
        .execute_sql("SELECT 1 FROM messages WHERE message_key = ? AND is_outdated", message_key)
        .has_row();
  });
  return outdated_keys;
}

void MessageLog::requeue_records(int64_t message_key) {
  // Only the first record of a row of `payments` has inserted it.
  std::set<std::pair<std::string, int64_t>> payment_keys;
  const auto requeue_record = [&](const PaymentRecord& record) {
    const bool has_new_payment =
        payment_keys.emplace(record.ledger_reference, record.keeps_values ? record.identity.value_key : 0)
            .second;
    queue_record(record, {record.reference != record.ledger_reference, has_new_payment}, true);
  };
  const int64_t last_record_id =
      connection_.execute_sql("SELECT max(record_id) FROM unpublished").get_integer(0);
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT records FROM markers WHERE message_key = ? ORDER BY sequence", message_key);
       rows.has_row(); rows.read_next_row())
    std::ranges::for_each(decode_records(to_byte_view(rows.get_string(0))), requeue_record);
  // The payments that only a ledger entry has described, which can be revoked too.
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT reference, value_key, transaction_id_key, date_key, instruction_key, creditor_key FROM "
           "payments INDEXED BY imported_payments WHERE message_key = ? AND is_imported AND value_key != 0 "
           "AND NOT is_settled",
           message_key);
       rows.has_row(); rows.read_next_row()) {
    requeue_record({.reference = rows.get_string(0),
                    .ledger_reference = rows.get_string(0),
                    .identity = {.value_key = rows.get_integer(1),
                                 .transaction_id_key = rows.get_integer(2),
                                 .date_key = rows.get_integer(3),
                                 .instruction_key = rows.get_integer(4),
                                 .message_key = message_key,
                                 .creditor_key = rows.get_integer(5)}});
  }
  // The records that were queued already move to the end of the queue.
  connection_.execute_sql(
      "INSERT INTO unpublished SELECT NULL, message_key, record, has_new_binding, has_new_payment, "
      "is_revoked FROM unpublished WHERE message_key = ? AND record_id <= ? ORDER BY record_id",
      message_key, last_record_id);
  for (const char* sql : {"DELETE FROM unpublished WHERE message_key = ? AND record_id <= ?",
                          "DELETE FROM markers WHERE message_key = ?",
                          "UPDATE messages SET marker_count = 0, is_outdated = 0 WHERE message_key = ?",
                          "UPDATE counters SET discard_count = discard_count + 1"})
    connection_.execute_sql(sql, message_key, last_record_id);
}

void MessageLog::import_markers(const std::vector<int64_t>& message_keys) {
  if (!list_outdated_messages(message_keys).empty()) {
    sent_messages_.write_records(connection_, [&] {
      recovery_guard_.check_recovery();
      for (const int64_t message_key : list_outdated_messages(message_keys)) requeue_records(message_key);
    });
  }
  read_markers(message_keys);
}

std::map<int64_t, MessageLog::Absence> MessageLog::read_markers(std::vector<int64_t> message_keys) {
  std::map<int64_t, Absence> absences;
  // Each round reads twice as many markers of each message, since a constant MsgId has many.
  for (size_t window_size = 1; !message_keys.empty(); window_size *= 2) {
    const size_t key_count = std::min(message_keys.size(), max_concurrent_marker_count);
    window_size = std::min(window_size, max_concurrent_marker_count / key_count);
    std::vector<Marker> probes;
    std::vector<std::string> references;
    for (size_t index = 0; index < key_count; ++index, message_keys.pop_back()) {
      int64_t sequence = read_marker_count(message_keys.back());
      for (size_t offset = 0; offset < window_size; ++offset, ++sequence) {
        probes.push_back({message_keys.back(), sequence, ""});
        references.push_back(format_marker_reference(message_keys.back(), sequence));
      }
    }
    const std::vector<TransferAnswer> answers = look_up_references(client_, references);
    std::vector<Marker> markers;
    std::vector<LogIndex> indexes;
    for (size_t index = 0; index < probes.size(); ++index) {
      const int64_t message_key = probes[index].message_key;
      const std::optional<Receipt>& receipt = answers[index].receipt;
      if (!receipt)
        absences.emplace(message_key, Absence{probes[index].sequence, answers[index].commit_index});
      if (!receipt || absences.contains(message_key)) continue;
      probes[index].index = receipt->get_index();
      markers.push_back(probes[index]);
      indexes.push_back(receipt->get_index());
      if ((index + 1) % window_size == 0) message_keys.push_back(message_key);
    }
    auto marker = markers.begin();
    read_signed_transfers(client_, indexes, [&](const SignedTransfer& entry) {
      // An entry of another kind that has used the reference counts as a marker without records.
      if (entry.receipt.get_transfer().fields.operation == Operation::open_account)
        marker->payload = to_string_view(entry.payload);
      ++marker;
    });
    store_markers(markers);
  }
  return absences;
}

void MessageLog::store_markers(const std::vector<Marker>& markers) {
  if (markers.empty()) return;
  sent_messages_.write_cached_records(connection_, [&] {
    recovery_guard_.check_recovery();
    for (const auto& [message_key, sequence, payload, index] : markers) {
      // Another process can have stored the marker already.
      if (sequence != read_marker_count(message_key)) continue;
      if (!payload.empty() && payload.front() != marker_version) {
        throw_error(ErrorCode::unavailable, "the marker {} has version {:d}, which needs a later release",
                    format_marker_reference(message_key, sequence), payload.front());
      }
      const ByteView records = to_byte_view(payload).subspan(payload.empty() ? 0 : 1);
      const std::vector<PaymentRecord> committed_records = decode_records(records);
      if (!remove_published_records(message_key, records)) {
        connection_.execute_sql("DELETE FROM bindings WHERE message_key = ? AND is_copy", message_key);
        discard_records(message_key, committed_records);
        for (const PaymentRecord& record : committed_records)
          sent_messages_.insert_record(connection_, record, true);
        repeat_queued_replacements(message_key);
      }
      for (const PaymentRecord& record : committed_records) {
        if (!record.is_origin || record.is_unflagged) continue;
        connection_.execute_sql(
            "UPDATE payments INDEXED BY payments_by_reference SET marker_index = ? WHERE reference_key = ? "
            "AND message_key = ? AND marker_index = 0",
            static_cast<int64_t>(index),
            compute_stable_key(sent_messages_.get_member(), record.ledger_reference), message_key);
      }
      connection_.execute_sql("INSERT INTO markers VALUES(?, ?, ?)", message_key, sequence,
                              to_string_view(records));
      connection_.execute_sql(
          "INSERT INTO messages VALUES(?1, ?2, 0, 0) ON CONFLICT DO UPDATE SET marker_count = ?2",
          message_key, sequence + 1);
    }
  });
}

// A replacement follows from the ledger's entries, so it also applies to the records of an earlier marker.
void MessageLog::repeat_queued_replacements(int64_t message_key) {
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT record FROM unpublished WHERE message_key = ? AND NOT is_revoked ORDER BY record_id",
           message_key);
       rows.has_row(); rows.read_next_row())
    sent_messages_.insert_record(connection_, decode_value<PaymentRecord>(to_byte_view(rows.get_string(0))),
                                 false);
}

bool MessageLog::remove_published_records(int64_t message_key, ByteView records) {
  std::string_view remaining = to_string_view(records);
  int64_t last_record_id = 0;
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT record_id, record FROM unpublished WHERE message_key = ? ORDER BY record_id", message_key);
       !remaining.empty(); rows.read_next_row()) {
    if (!rows.has_row()) return false;
    const std::string record = rows.get_string(1);
    if (!remaining.starts_with(record)) return false;
    remaining.remove_prefix(record.size());
    last_record_id = rows.get_integer(0);
  }
  connection_.execute_sql("DELETE FROM unpublished WHERE message_key = ? AND record_id <= ?", message_key,
                          last_record_id);
  return true;
}

void MessageLog::discard_records(int64_t message_key, const std::vector<PaymentRecord>& committed_records) {
  if (!connection_.execute_sql("SELECT 1 FROM unpublished WHERE message_key = ?", message_key).has_row())
    return;
  const CommittedRecords marker(committed_records);
  std::set<std::string> discarded_references;
  std::set<int64_t> dependent_keys;
  const auto collect_dependent_messages = [&](const std::vector<std::string>& references) {
    for (const std::string& reference : references) {
      discarded_references.insert(reference);
      for (SqliteRows rows =
               connection_.execute_sql("SELECT message_key FROM payments WHERE reference_key = ?",
                                       compute_stable_key(sent_messages_.get_member(), reference));
           rows.has_row(); rows.read_next_row())
        dependent_keys.insert(rows.get_integer(0));
    }
  };
  collect_dependent_messages(
      delete_records(message_key, std::bind_front(&CommittedRecords::conflicts_with_record, &marker), false));
  const auto is_dependent = [&](const PaymentRecord& record) {
    return !record.is_origin && discarded_references.contains(record.ledger_reference);
  };
  while (!dependent_keys.empty()) {
    const int64_t key = dependent_keys.extract(dependent_keys.begin()).value();
    if (!list_outdated_messages({key}).empty()) requeue_records(key);
    collect_dependent_messages(delete_records(key, is_dependent, key != message_key));
  }
}

std::vector<std::string> MessageLog::delete_records(
    int64_t message_key, const std::function<bool(const PaymentRecord&)>& is_superseded,
    bool keeps_revoked_bindings) {
  const std::string& member = sent_messages_.get_member();
  std::vector<std::string> new_references;
  std::vector<int64_t> record_ids;
  for (SqliteRows rows =
           connection_.execute_sql("SELECT record, has_new_binding, has_new_payment, is_revoked, record_id "
                                   "FROM unpublished WHERE message_key = ?",
                                   message_key);
       rows.has_row(); rows.read_next_row()) {
    const auto record = decode_value<PaymentRecord>(to_byte_view(rows.get_string(0)));
    const bool is_revoked = rows.get_integer(3) != 0;
    if (is_revoked ? !is_superseded(record) : record.is_replacement) continue;
    record_ids.push_back(rows.get_integer(4));
    if (rows.get_integer(1) != 0) {
      // The UETR of a known resend must not become a new payment when its original changes its reference.
      connection_.execute_sql(is_revoked && keeps_revoked_bindings
                                  ? "UPDATE bindings SET may_execute = 0 WHERE account = ? AND reference = ?"
                                  : "DELETE FROM bindings WHERE account = ? AND reference = ?",
                              member, normalize_reference(record.reference));
    }
    // With an earlier created_at in the row that stays, the next match queues the record again.
    connection_.execute_sql(
        rows.get_integer(2) != 0
            ? "DELETE FROM payments WHERE reference_key = ? AND message_key = ? AND (value_key = ?3 OR (?3 > "
              "0 AND value_key < 0)) AND NOT "
              "is_settled"
            : "UPDATE payments SET created_at = created_at - 1 WHERE reference_key = ? AND message_key = ? "
              "AND "
              "value_key = ? AND created_at = ? AND created_at > 0",
        compute_stable_key(member, record.ledger_reference), message_key,
        record.keeps_values ? record.identity.value_key : 0, static_cast<int64_t>(record.created_at));
    if (record.is_origin || (is_revoked && record.reference == record.ledger_reference))
      new_references.push_back(record.ledger_reference);
  }
  for (const int64_t record_id : record_ids)
    connection_.execute_sql("DELETE FROM unpublished WHERE record_id = ?", record_id);
  if (!record_ids.empty()) connection_.execute_sql("UPDATE counters SET discard_count = discard_count + 1");
  return new_references;
}

std::optional<MessageLog::Marker> MessageLog::create_marker(int64_t message_key, int64_t last_record_id) {
  // The open result keeps one snapshot for the records and the marker count.
  SqliteRows rows = connection_.execute_sql(
      "SELECT record_id, record FROM unpublished WHERE message_key = ? ORDER BY record_id", message_key);
  if (!rows.has_row() || rows.get_integer(0) > last_record_id) return std::nullopt;
  Marker marker{message_key, read_marker_count(message_key), {marker_version}};
  for (; rows.has_row(); rows.read_next_row()) {
    const std::string record = rows.get_string(1);
    if (marker.payload.size() + record.size() > max_payload_bytes) break;
    marker.payload += record;
  }
  return marker;
}

TransferRequest MessageLog::create_transfer(const Marker& marker, bool uses_current_time) const {
  // The time of the message is executable whenever its payments are, also if this host's clock is ahead.
  const Timestamp message_time =
      ByteReader(to_byte_view(marker.payload).subspan(1)).read_value<PaymentRecord>().created_at;
  const Timestamp current_time = get_current_timestamp();
  const auto configuration = client_.get_context().get_configuration();
  const MemberRecord* member = configuration->find_member(client_.get_name());
  return {
      .operation = Operation::open_account,
      .reference = format_marker_reference(marker.message_key, marker.sequence),
      .created_at =
          uses_current_time || message_time == 0 ? current_time : std::min(message_time, current_time),
      .debtor_account = client_.get_name(),
      // The account exists, or else the currency is ISO 4217's code for none.
      .currency = member == nullptr || member->debit_caps.empty() ? "XXX" : member->debit_caps[0].currency,
      .payload = marker.payload};
}

void MessageLog::publish_records(const std::vector<int64_t>& message_keys) {
  import_markers(list_outdated_messages(message_keys));
  const int64_t last_record_id =
      connection_.execute_sql("SELECT max(record_id) FROM unpublished").get_integer(0);
  std::map<int64_t, Absence> absences;
  bool has_expired = false;
  for (int failed_round_count = 0; failed_round_count < max_failed_round_count;) {
    std::vector<Marker> markers;
    if (failed_round_count > 0) recovery_guard_.check_recovery();
    for (const int64_t message_key : message_keys) {
      if (auto marker = create_marker(message_key, last_record_id)) markers.push_back(std::move(*marker));
    }
    if (markers.empty()) return;
    std::vector<Marker> committed_markers;
    std::vector<int64_t> failed_keys;
    auto marker = markers.begin();
    run_calls<TransferAnswer>(
        markers.size(),
        [&, uses_current_time = has_expired](size_t index, Callback<TransferAnswer> callback) {
          const auto absence = absences.find(markers[index].message_key);
          const bool is_absent =
              absence != absences.end() && absence->second.sequence == markers[index].sequence;
          client_.submit_unused_reference_async(
              create_transfer(markers[index], uses_current_time),
              is_absent ? std::optional(absence->second.commit_index) : std::nullopt, std::move(callback),
              recovery_guard_.get_salt());
        },
        [&](const TransferAnswer& answer) {
          has_expired |= answer.status == TransferStatus::expired;
          if (answer.receipt && !is_rejected_as_duplicate(answer)) {
            marker->index = answer.receipt->get_index();
            committed_markers.push_back(std::move(*marker));
          } else {
            failed_keys.push_back(marker->message_key);
          }
          ++marker;
        });
    store_markers(committed_markers);
    absences = read_markers(failed_keys);
    if (committed_markers.empty()) ++failed_round_count;
  }
  throw_error(ErrorCode::unavailable, "the ledger did not accept the marker of a message{}",
              has_expired ? "; check the clock of this host" : "");
}

}  // namespace lemark
