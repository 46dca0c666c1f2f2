#include "tools/export/page_rows.h"

#include <absl/strings/escaping.h>

#include "api/reference.h"
#include "client/feed_payload.h"
#include "payload/payload_check.h"
#include "presentation/formats.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

// The keys of describe_leaf that have a column, in the order of the columns. The others become `details`.
constexpr std::array<std::string_view, 16> leaf_columns{
    "transaction_id", "ledger_time", "operation",       "outcome",          "reason_code",      "reason",
    "member",         "reference",   "created_at",      "debtor_account",   "creditor_account", "amount",
    "amount_minor",   "currency",    "debtor_sequence", "creditor_sequence"};
// These repeat a column, or in the case of payment_state, become outdated.
constexpr std::array<std::string_view, 4> omitted_keys{"index", "kind", "payment_state", "payload_sha256"};

// Appends one row in the text format of COPY. Every row starts with the primary key.
class RowWriter {
 public:
  RowWriter(std::string& output, LogIndex index, uint64_t epoch_number) : output_(output) {
    fmt::format_to(std::back_inserter(output_), "{}\t{}", index, epoch_number);
  }

  // Empty text is NULL. Replicas execute no transfer with other text than printable ASCII.
  void add_text(std::string_view text) {
    if (!text.empty() && !is_printable_ascii(text))
      throw_error(ErrorCode::corrupt_data, "an entry has the text {}", quote_text(text));
    output_ += text.empty() ? "\t\\N" : "\t";
    for (const char character : text) {
      if (character == '\\') output_ += '\\';
      output_ += character;
    }
  }
  void add_bytes(ByteView bytes) { output_.append("\t\\\\x").append(to_hex(bytes)); }
  void add_value(const Json& value) {
    if (value.is_string()) return add_text(value.get_ref<const std::string&>());
    if (value.is_number_unsigned()) return add_text(std::to_string(value.get<uint64_t>()));
    add_text(value.is_null() ? "" : value.dump());
  }
  void end_row() { output_ += '\n'; }

 private:
  std::string& output_;
};

// The same in the binary format, which the server reads without scanning the bytes. The further `values` are
// text or bytea, and an empty one is NULL.
void write_binary_row(std::string& output, LogIndex index, uint64_t epoch_number,
                      std::initializer_list<std::string_view> values) {
  const auto append_integer = [&](uint64_t value, int byte_count) {
    while (byte_count-- > 0) output.push_back(static_cast<char>(value >> (8 * byte_count)));
  };
  append_integer(2 + values.size(), 2);
  for (const uint64_t key : {index, epoch_number}) {
    append_integer(sizeof key, 4);
    append_integer(key, sizeof key);
  }
  for (const std::string_view value : values) {
    append_integer(value.empty() ? UINT32_MAX : value.size(), 4);
    output.append(value);
  }
}

void write_entry(const Configuration& configuration, const Leaf& leaf, FeedCursor cursor, RowWriter row) {
  const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
  const Json report = describe_leaf(configuration, leaf);
  const Json null_value;
  std::array<const Json*, leaf_columns.size()> values{};
  values.fill(&null_value);
  Json details;
  for (auto item = report.begin(); item != report.end(); ++item) {
    if (const auto* column = std::ranges::find(leaf_columns, item.key()); column != leaf_columns.end()) {
      values.at(column - leaf_columns.begin()) = &item.value();
    } else if (std::ranges::count(omitted_keys, item.key()) == 0) {
      details[item.key()] = item.value();
    }
  }
  row.add_value(cursor);
  for (const Json* value : values) row.add_value(*value);
  const std::string reference = normalize_reference(fields.reference);
  row.add_text(is_uuid(reference) ? reference : "");
  row.add_bytes(fields.payload_digest);
  row.add_value(details);
  row.add_value(is_settled_transfer(leaf));
  row.add_value(/*is_revoked*/ false);
  row.end_row();
}

// As in a feed, a payload that contradicts its transfer is withheld, so that nobody books it.
void write_payload(const EntryConfigurations& configurations, const Receipt& receipt, const Leaf& leaf,
                   std::optional<ByteView> payload, uint64_t epoch_number, std::string& output) {
  const PayloadCheck check =
      payload ? check_payload(configurations, *receipt.get_range().configuration, leaf, *payload)
              : PayloadCheck();
  // The description quotes the payload, whose bytes a text column may refuse.
  write_binary_row(output, leaf.id.index, epoch_number,
                   {payload ? check.get_verdict() : "lost",
                    is_printable_ascii(check.mismatch) ? check.mismatch : absl::CHexEscape(check.mismatch),
                    payload && check.mismatch.empty() ? to_string_view(*payload) : ""});
}

}  // namespace

uint64_t get_epoch_number(const ConfigurationHistory& history) {
  const std::vector<Recovery> recoveries = list_recoveries(history);
  return recoveries.empty() ? 0 : recoveries.back().get_base_term().get_number();
}

PageRows encode_page_rows(const ConfigurationHistory& history, const ExportContent& content,
                          const TransferPage& page) {
  PageRows rows{.entry_count = page.receipts.size(),
                .next_cursor = page.next_cursor,
                .last_index = page.cursor_codec.decode_cursor(page.next_cursor)};
  const uint64_t epoch_number = get_epoch_number(history);
  const EntryConfigurations configurations(history);
  ReceiptFormatter formatter;
  for (size_t offset = 0; offset < page.receipts.size(); ++offset) {
    const Receipt& receipt = page.receipts[offset];
    const Leaf leaf = receipt.get_leaf();
    const LogIndex index = receipt.get_index();
    write_entry(*receipt.get_range().configuration, leaf, page.get_cursor(receipt),
                {rows.entries, index, epoch_number});
    if (content.includes_payloads) {
      if (const auto payload = find_payload(page, offset); !payload || !payload->empty())
        write_payload(configurations, receipt, leaf, payload, epoch_number, rows.payloads);
    }
    if (content.includes_receipts)
      write_binary_row(rows.receipts, index, epoch_number, {formatter.format_receipt(receipt)});
  }
  return rows;
}

}  // namespace lemark
