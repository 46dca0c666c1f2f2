#include "tools/payments/csv_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <regex>

#include "common/text.h"
#include "tools/payments/csv_parser.h"
#include "tools/payments/field_parsers.h"

namespace lemark {
namespace {

enum Column : uint8_t { reference, created_at, debtor_account, creditor_account, amount, currency, payload };
constexpr std::array<std::string_view, 7> column_names = {
    "reference", "created_at", "debtor_account", "creditor_account", "amount", "currency", "payload"};
constexpr size_t required_column_count = 6;
constexpr size_t max_header_line_number = 100;
constexpr size_t max_row_bytes = size_t{256} * 1024;

// "Debtor Account", "debtorAccount" and "debtor_account" name the same column.
std::string normalize_column_name(std::string_view name) {
  std::string normalized;
  for (const char character : name) {
    if (character != '_' && character != '-' && character != ' ')
      normalized += absl::ascii_tolower(character);
  }
  return normalized;
}

struct CsvHeader {
  char delimiter = ',';
  uint64_t line_number = 0;
  size_t end_offset = 0;  // Of the next line, in the first chunk.
  std::vector<std::string> names;
  std::array<std::optional<size_t>, column_names.size()> field_indexes;
  std::vector<std::string> missing_names;
  std::vector<std::string> repeated_names;
};

CsvHeader parse_header(std::string_view line, char delimiter) {
  CsvHeader header{.delimiter = delimiter};
  const auto rows = CsvParser(delimiter, 1).parse_chunk(std::string(line) + '\n');
  if (!rows.empty()) header.names = rows.front().fields;
  std::vector<std::string> names;
  std::ranges::transform(header.names, std::back_inserter(names), normalize_column_name);
  for (size_t column = 0; column < column_names.size(); ++column) {
    const std::string name = normalize_column_name(column_names[column]);
    const auto match_count = std::ranges::count(names, name);
    if (match_count > 0) header.field_indexes[column] = std::ranges::find(names, name) - names.begin();
    if (match_count > 1) header.repeated_names.emplace_back(column_names[column]);
    if (match_count == 0 && column < required_column_count) {
      header.missing_names.emplace_back(column_names[column]);
    }
  }
  return header;
}

// Returns the offset after the line that starts at `offset`.
size_t find_next_line(std::string_view text, size_t offset) {
  const size_t end = text.find_first_of("\r\n", offset);
  return end == std::string_view::npos ? text.size() : end + (text.substr(end, 2) == "\r\n" ? 2 : 1);
}

// Returns the line and delimiter that match the most column names.
CsvHeader find_header(std::string_view text) {
  CsvHeader best = parse_header("", ',');
  size_t offset = 0;
  for (uint64_t line_number = 1; line_number <= max_header_line_number && offset < text.size();
       ++line_number) {
    const size_t end_offset = find_next_line(text, offset);
    for (const char delimiter : {',', ';', '\t', '|'}) {
      CsvHeader header = parse_header(text.substr(offset, end_offset - offset), delimiter);
      if (header.missing_names.size() >= best.missing_names.size()) continue;
      best = std::move(header);
      best.line_number = line_number;
      best.end_offset = end_offset;
      if (best.missing_names.empty()) return best;
    }
    offset = end_offset;
  }
  return best;
}

// Title rows are skipped, but a transfer above the header row must not be.
void check_title_rows(std::string_view text, const CsvHeader& header, InstructionChecker& checker) {
  size_t offset = 0;
  for (uint64_t line_number = 1; line_number < header.line_number; ++line_number) {
    const size_t end_offset = find_next_line(text, offset);
    const auto fields = parse_header(text.substr(offset, end_offset - offset), header.delimiter).names;
    const size_t debtor_index = *header.field_indexes[debtor_account];
    if (fields.size() >= required_column_count && debtor_index < fields.size() &&
        checker.find_member(get_account_owner(fields[debtor_index])) != nullptr) {
      checker.record_error(line_number,
                           fmt::format("a transfer precedes the header row on line {}", header.line_number));
    }
    offset = end_offset;
  }
}

CsvHeader read_header(std::string_view text, InstructionChecker& checker) {
  CsvHeader header = find_header(text);
  if (header.line_number == 0) {
    checker.throw_fatal_error(1, fmt::format("expected XML, or a CSV header row with the columns {}",
                                             absl::StrJoin(header.missing_names, ",")));
  }
  if (!header.missing_names.empty()) {
    checker.throw_fatal_error(header.line_number,
                              "the header row has no column " + absl::StrJoin(header.missing_names, ", "));
  }
  if (!header.repeated_names.empty()) {
    checker.throw_fatal_error(header.line_number, "the header row repeats the column " +
                                                      absl::StrJoin(header.repeated_names, ", "));
  }
  check_title_rows(text, header, checker);
  return header;
}

// An unquoted comma in an amount moves part of it into the next field. That always fails a check if
// the next column is required or unnamed. Otherwise only the field count reveals it.
bool requires_exact_field_count(const CsvHeader& header) {
  const size_t next_index = *header.field_indexes[amount] + 1;
  const auto required_indexes = std::span(header.field_indexes).first(required_column_count);
  return header.delimiter == ',' && next_index < header.names.size() && !header.names[next_index].empty() &&
         std::ranges::find(required_indexes, next_index) == required_indexes.end();
}

void check_field_count(const CsvHeader& header, const std::vector<std::string>& fields) {
  bool is_valid = fields.size() == header.names.size() || !requires_exact_field_count(header);
  for (size_t index = *header.field_indexes[amount]; index < fields.size(); ++index) {
    const bool is_unnamed = index >= header.names.size() || header.names[index].empty();
    if (is_unnamed && !fields[index].empty()) is_valid = false;
  }
  if (!is_valid) {
    throw_error(
        ErrorCode::invalid_argument,
        "the row's {} fields do not match the columns named on line {}; quote any value that contains {}",
        fields.size(), header.line_number, quote_text({&header.delimiter, 1}));
  }
}

// A spreadsheet rounds a long numeric reference, and the transfer would be paid again under the new one.
void check_reference(const std::string& text) {
  static const std::regex scientific_notation(R"(\d([.,]\d+)?E\+\d\d)");
  if (text.size() <= max_reference_bytes && text.find("E+") != std::string::npos &&
      std::regex_match(text, scientific_notation)) {
    throw_error(ErrorCode::invalid_argument,
                "reference {} is a number that a spreadsheet has rounded; format the column as text",
                quote_text(text));
  }
}

void parse_row(const CsvHeader& header, const std::vector<std::string>& fields,
               const InstructionChecker& checker, TransferRequest& transfer) {
  check_field_count(header, fields);
  const auto get_field = [&](Column column) -> const std::string& {
    const size_t index = *header.field_indexes[column];
    if (index >= fields.size() || fields[index].empty()) {
      throw_error(ErrorCode::invalid_argument, "{} is empty", column_names[column]);
    }
    return fields[index];
  };
  const PaymentFileOptions& options = checker.get_options();
  transfer.reference = get_field(reference);
  check_reference(transfer.reference);
  transfer.created_at = parse_localized_time(get_field(created_at), options.date_order, options.time_zone);
  transfer.debtor_account = checker.resolve_account(column_names[debtor_account], get_field(debtor_account));
  transfer.creditor_account =
      checker.resolve_account(column_names[creditor_account], get_field(creditor_account));
  const CurrencyRecord& currency_record = checker.resolve_currency(get_field(currency));
  transfer.currency = currency_record.code;
  transfer.amount_minor = parse_localized_amount(get_field(amount), currency_record, options.decimal_mark);
  const size_t payload_index = header.field_indexes[payload].value_or(fields.size());
  transfer.payload = payload_index < fields.size() ? fields[payload_index] : "";
}

}  // namespace

void read_csv_instructions(std::istream& input, InstructionChecker& checker) {
  TextChunkReader reader(input);
  std::string chunk = reader.read_chunk();
  const CsvHeader header = read_header(chunk, checker);
  chunk.erase(0, header.end_offset);
  if (chunk.empty()) chunk = reader.read_chunk();

  CsvParser parser(header.delimiter, header.line_number + 1);
  PaymentInstruction instruction;
  for (;; chunk = reader.read_chunk()) {
    for (const CsvRow& row : parser.parse_chunk(chunk)) {
      if (row.fields == header.names) continue;
      checker.add_instruction(row.line_number, [&]() -> PaymentInstruction& {
        parse_row(header, row.fields, checker, instruction.transfer);
        return instruction;
      });
    }
    if (parser.has_failed()) {
      checker.throw_fatal_error(parser.get_line_number(), "the row has a misplaced or unclosed quote");
    }
    if (parser.get_incomplete_row_bytes() > max_row_bytes) {
      checker.throw_fatal_error(
          parser.get_line_number(),
          fmt::format("the row has an unclosed quote or exceeds {} bytes", max_row_bytes));
    }
    if (chunk.empty()) return;
  }
}

}  // namespace lemark
