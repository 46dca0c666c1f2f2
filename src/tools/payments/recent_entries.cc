#include "tools/payments/recent_entries.h"

#include <absl/strings/numbers.h>

#include "tools/payments/instruction_checker.h"
#include "tools/payments/message_log.h"

namespace lemark {
namespace {

int64_t compute_key(const Configuration& configuration, const auto& fields) {
  const MemberRecord* member = configuration.find_member(fields.creditor_account);
  const std::string creditor = member == nullptr || member->bic.empty()
                                   ? std::string(fields.creditor_account)
                                   : normalize_bic(member->bic).substr(0, institution_bic_size);
  return compute_stable_key(fields.debtor_account, fields.currency, std::to_string(fields.amount_minor),
                            creditor);
}

// The column `reference` of `unread_entries` holds the payload key after a line break.
std::string format_stored_reference(const RecentEntries::Entry& entry) {
  return entry.payload_key ? fmt::format("{}\n{}", entry.reference, *entry.payload_key) : entry.reference;
}

void parse_stored_reference(std::string_view text, RecentEntries::Entry& entry) {
  const size_t separator = text.find('\n');
  entry.reference = text.substr(0, separator);
  if (int64_t key = 0;
      separator != std::string_view::npos && absl::SimpleAtoi(std::string(text.substr(separator + 1)), &key))
    entry.payload_key = key;
}

}  // namespace

int64_t compute_candidate_key(const Configuration& configuration, const Transfer& transfer) {
  return compute_key(configuration, transfer);
}

int64_t compute_candidate_key(const Configuration& configuration, const TransferFields& fields) {
  return compute_key(configuration, fields);
}

std::optional<RecentEntries::Entry> RecentEntries::create_entry(const Configuration& configuration,

                                                                const Receipt& receipt) {
  static const Digest empty_payload_digest = compute_sha256({ByteView()});
  const TransferBody body = receipt.get_transfer();
  const TransferFields& fields = body.fields;
  if (fields.member != sent_messages_.get_member() || body.result.outcome == Outcome::duplicate ||
      fields.payload_digest == empty_payload_digest ||
      (fields.operation == Operation::transfer && fields.amount_minor == 0))
    return std::nullopt;
  Entry entry{get_marker_key(), receipt.get_index(), std::string(fields.reference)};
  if (fields.operation != Operation::transfer)
    return MessageLog::is_unread_marker(connection_, fields.reference) ? std::optional(entry) : std::nullopt;
  // A record of the reference can describe an attempt that has expired, and the entry another payment.
  entry.payload_key = compute_payload_key(fields.payload_digest);
  if (sent_messages_.has_payload(connection_, fields.reference, *entry.payload_key)) return std::nullopt;
  entry.candidate_key = compute_candidate_key(configuration, fields);
  return entry;
}

TransferPage RecentEntries::read_page(const CursorCodec& codec, LogIndex after_index,
                                      LogIndex last_index) try {
  return client_.read_transfers({.member = sent_messages_.get_member(),
                                 .cursor = codec.encode_index(after_index),
                                 .last_index = last_index});
} catch (const Error& error) {
  throw_error(error.get_code(),
              "cannot search the entries after index {} for the originals of resends: {}. If they are lost "
              "for good, set --search-from-index",
              after_index, error.what());
}

LogIndex RecentEntries::read_cursor(const std::string& name) {
  return connection_.execute_sql("SELECT max(last_index) FROM feeds WHERE account = ?", name).get_integer(0);
}

void RecentEntries::store_cursor(const std::string& name, LogIndex last_index) {
  recovery_guard_.check_recovery();
  connection_.execute_sql("INSERT OR REPLACE INTO feeds VALUES(?, ?)", name,
                          static_cast<int64_t>(std::max(read_cursor(name), last_index)));
}

void RecentEntries::update_first_index(LogIndex end_index) {
  const std::string name = sent_messages_.get_member() + "/skipped";
  // An index beyond the ledger's end must not hide future entries from later runs.
  if (const LogIndex last_index = std::min(first_index_ - 1, end_index); last_index > read_cursor(name))
    sent_messages_.write_cached_records(connection_, [&] { store_cursor(name, last_index); });
  first_index_ = std::max(first_index_, read_cursor(name) + 1);
}

void RecentEntries::read_feed() {
  const std::string& member = sent_messages_.get_member();
  const auto configuration = client_.get_context().get_configuration();
  const TransferPage end_page = client_.read_transfers({.member = member, .cursor = std::nullopt});
  const CursorCodec& codec = end_page.cursor_codec;
  const LogIndex end_index = codec.decode_cursor(end_page.next_cursor);
  update_first_index(end_index);
  for (LogIndex index = 0; (index = std::max(first_index_ - 1, read_cursor(member))) < end_index;) {
    const TransferPage page = read_page(codec, index, end_index);
    std::vector<Entry> entries;
    connection_.run_transaction("BEGIN", [&] {
      for (const Receipt& receipt : page.receipts) {
        if (auto entry = create_entry(*configuration, receipt)) entries.push_back(std::move(*entry));
      }
    });
    sent_messages_.write_cached_records(connection_, [&] {
      store_cursor(member, page.cursor_codec.decode_cursor(page.next_cursor));
      for (const Entry& entry : entries) {
        connection_.execute_sql("INSERT OR IGNORE INTO unread_entries VALUES(?, ?, ?, ?)", member,
                                entry.candidate_key, static_cast<int64_t>(entry.index),
                                format_stored_reference(entry));
      }
    });
  }
}

std::vector<RecentEntries::Entry> RecentEntries::list_transfers(int64_t candidate_key, size_t max_count,
                                                                LogIndex after_index) {
  std::vector<Entry> entries;
  for (SqliteRows rows = connection_.execute_sql(
           "SELECT ledger_index, reference FROM unread_entries WHERE account = ? AND candidate_key = ? "
           "AND ledger_index > ? ORDER BY ledger_index DESC LIMIT ?",
           sent_messages_.get_member(), candidate_key,
           static_cast<int64_t>(std::max(after_index, first_index_ - 1)), static_cast<int64_t>(max_count));
       rows.has_row(); rows.read_next_row()) {
    entries.push_back({candidate_key, static_cast<LogIndex>(rows.get_integer(0))});
    parse_stored_reference(rows.get_string(1), entries.back());
  }
  return entries;
}

std::vector<RecentEntries::Entry> RecentEntries::list_markers(size_t max_count, LogIndex after_index) {
  return list_transfers(get_marker_key(), max_count, after_index);
}

void RecentEntries::remove_entries(std::span<const Entry> entries) {
  recovery_guard_.check_recovery();
  for (const Entry& entry : entries) {
    connection_.execute_sql(
        "DELETE FROM unread_entries WHERE account = ? AND candidate_key = ? AND ledger_index = ?",
        sent_messages_.get_member(), entry.candidate_key, static_cast<int64_t>(entry.index));
  }
}

}  // namespace lemark
