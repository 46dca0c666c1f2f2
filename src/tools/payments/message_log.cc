#include "tools/payments/message_log.h"

#include <charconv>

#include "api/reference.h"
#include "common/codec.h"
#include "receipt/recovery.h"
#include "tools/payments/blocking_calls.h"

namespace lemark {
namespace {

constexpr std::string_view reference_prefix = "lemark-message/";
constexpr char marker_version = 1;
constexpr size_t max_concurrent_marker_count = 256;
constexpr int max_failed_round_count = 100;

std::string format_marker_reference(int64_t message_key, int64_t sequence) {
  return fmt::format("{}{:016x}/{}", reference_prefix, static_cast<uint64_t>(message_key), sequence);
}

std::vector<PaymentRecord> decode_records(ByteView encoded) {
  std::vector<PaymentRecord> records;
  for (ByteReader reader(encoded); !reader.get_remaining().empty();)
    reader.read_fields(records.emplace_back());
  return records;
}

}  // namespace

MessageLog::MessageLog(Client& client, SentMessages& sent_messages, SqliteConnection& connection)
    : client_(client),
      sent_messages_(sent_messages),
      connection_(connection),
      recovery_count_(std::ssize(list_recoveries(*client.get_context().get_configurations()))) {}

std::optional<int64_t> MessageLog::parse_message_key(std::string_view reference) {
  if (!reference.starts_with(reference_prefix)) return std::nullopt;
  reference.remove_prefix(reference_prefix.size());
  uint64_t key = 0;
  std::from_chars(reference.data(), reference.data() + reference.size(), key, 16);
  return key == 0 ? std::nullopt : std::optional(static_cast<int64_t>(key));
}

bool MessageLog::is_unread_marker(SqliteConnection& connection, std::string_view reference,
                                  int64_t recovery_count) {
  const std::optional<int64_t> message_key = parse_message_key(reference);
  int64_t sequence = 0;
  const std::string_view digits = reference.substr(reference.rfind('/') + 1);
  std::from_chars(digits.data(), digits.data() + digits.size(), sequence);
  return message_key &&
         !connection
              .execute_sql(
                  "SELECT 1 FROM messages WHERE message_key = ? AND marker_count > ? AND recovery_count = ?",
                  *message_key, sequence, recovery_count)
              .has_row();
}

void MessageLog::add_record(const PaymentRecord& record) {
  const auto [has_new_binding, has_new_payment] = sent_messages_.insert_record(connection_, record, false);
  if (record.identity.message_key == 0 || !(has_new_binding || has_new_payment)) return;
  // A replacement follows from the ledger's entries, so it stays in effect if it is discarded.
  connection_.execute_sql("INSERT INTO unpublished VALUES(NULL, ?, ?, ?, ?)", record.identity.message_key,
                          to_string_view(encode_fields(record)), has_new_binding && !record.is_replacement,
                          has_new_payment && !record.is_replacement);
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
        .execute_sql("SELECT 1 FROM messages WHERE message_key = ? AND recovery_count != ?", message_key,
                     recovery_count_)
        .has_row();
  });
  return outdated_keys;
}

void MessageLog::reset_message(int64_t message_key) {
  std::set<int64_t> message_keys{message_key};
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT reference FROM payments WHERE message_key = ? AND NOT is_imported", message_key);
       rows.has_row(); rows.read_next_row())
    collect_dependent_messages(rows.get_string(0), message_keys);
  for (const int64_t key : message_keys) discard_records(key);
  for (const char* sql : {"DELETE FROM payments WHERE message_key = ? AND NOT is_imported",
                          "DELETE FROM bindings WHERE message_key = ?",
                          "UPDATE messages SET marker_count = 0, recovery_count = NULL WHERE message_key = ?",
                          "UPDATE counters SET discard_count = discard_count + 1"})
    connection_.execute_sql(sql, message_key);
}

void MessageLog::import_markers(const std::vector<int64_t>& message_keys) {
  if (!list_outdated_messages(message_keys).empty()) {
    sent_messages_.write_records(connection_, [&] {
      for (const int64_t message_key : list_outdated_messages(message_keys)) reset_message(message_key);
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
      const auto& [message_key, sequence, payload] = probes[index];
      const std::optional<Receipt>& receipt = answers[index].receipt;
      if (!receipt) absences.emplace(message_key, Absence{sequence, answers[index].commit_index});
      if (!receipt || absences.contains(message_key)) continue;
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
    for (const auto& [message_key, sequence, payload] : markers) {
      // Another process can have stored the marker already.
      if (sequence != read_marker_count(message_key)) continue;
      if (!payload.empty() && payload.front() != marker_version) {
        throw_error(ErrorCode::unavailable, "the marker {} has version {:d}, which needs a later release",
                    format_marker_reference(message_key, sequence), payload.front());
      }
      const ByteView records = to_byte_view(payload).subspan(payload.empty() ? 0 : 1);
      if (!remove_published_records(message_key, records)) {
        discard_records(message_key);
        for (const PaymentRecord& record : decode_records(records))
          sent_messages_.insert_record(connection_, record, true);
      }
      connection_.execute_sql(
          "INSERT INTO messages VALUES(?1, ?2, ?3, 0) ON CONFLICT DO UPDATE SET marker_count = ?2, "
          "recovery_count = min(coalesce(recovery_count, ?3), ?3)",
          message_key, sequence + 1, recovery_count_);
    }
  });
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

void MessageLog::collect_dependent_messages(std::string_view reference, std::set<int64_t>& message_keys) {
  for (SqliteRows rows = connection_.execute_sql("SELECT message_key FROM payments WHERE reference_key = ?",
                                                 compute_stable_key(sent_messages_.get_member(), reference));
       rows.has_row(); rows.read_next_row())
    message_keys.insert(rows.get_integer(0));
}

void MessageLog::discard_records(int64_t message_key) {
  const std::string& member = sent_messages_.get_member();
  for (std::set<int64_t> message_keys{message_key}; !message_keys.empty();) {
    const int64_t key = message_keys.extract(message_keys.begin()).value();
    for (SqliteRows rows = connection_.execute_sql(
             "SELECT record, has_new_binding, has_new_payment FROM unpublished WHERE message_key = ?", key);
         rows.has_row(); rows.read_next_row()) {
      const auto record = decode_value<PaymentRecord>(to_byte_view(rows.get_string(0)));
      if (rows.get_integer(1) != 0) {
        connection_.execute_sql("DELETE FROM bindings WHERE account = ? AND reference = ?", member,
                                normalize_reference(record.reference));
      }
      if (rows.get_integer(2) != 0) {
        connection_.execute_sql(
            "DELETE FROM payments WHERE reference_key = ? AND message_key = ? AND value_key = ? AND NOT "
            "is_settled",
            compute_stable_key(member, record.ledger_reference), key,
            record.keeps_values ? record.identity.value_key : 0);
      }
      if (record.is_origin) collect_dependent_messages(record.ledger_reference, message_keys);
    }
    connection_.execute_sql("DELETE FROM unpublished WHERE message_key = ?", key);
    if (connection_.get_change_count() > 0)
      connection_.execute_sql("UPDATE counters SET discard_count = discard_count + 1");
  }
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
              is_absent ? std::optional(absence->second.commit_index) : std::nullopt, std::move(callback));
        },
        [&](const TransferAnswer& answer) {
          has_expired |= answer.status == TransferStatus::expired;
          if (answer.receipt && !is_rejected_as_duplicate(answer)) {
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
