#include "payments/csv_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <regex>

#include "common/text.h"
#include "payments/csv_parser.h"
#include "payments/field_parsers.h"

namespace lemark {
namespace {

enum Column : uint8_t {
  reference,
  created_at,
  debtor_account,
  creditor_account,
  amount,
  currency,
  payload,
  value_date
};
constexpr std::array<std::string_view, 8> column_names = {"reference",        "created_at", "debtor_account",
                                                          "creditor_account", "amount",     "currency",
                                                          "payload",          "value_date"};
constexpr std::array delimiters = {',', ';', '\t', '|'};
constexpr size_t required_column_count = 6;
constexpr size_t max_header_line_number = 100;
constexpr size_t max_date_bytes = 32;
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
    for (const char delimiter : delimiters) {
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
    const auto is_transfer = [&](char delimiter) {
      const auto fields = parse_header(text.substr(offset, end_offset - offset), delimiter).names;
      const auto names_member = [&](Column column) {
        const size_t index = *header.field_indexes[column];
        return index < fields.size() && checker.find_member(get_account_owner(fields[index])) != nullptr;
      };
      return names_member(debtor_account) &&
             (fields.size() >= required_column_count || names_member(creditor_account));
    };
    if (std::ranges::any_of(delimiters, is_transfer)) {
      checker.record_error(line_number,
                           fmt::format("a transfer precedes the header row on line {}", header.line_number));
    }
    offset = end_offset;
  }
}

bool is_ignored_column(std::string_view name, const PaymentFileOptions& options) {
  return std::ranges::count(options.ignored_columns, normalize_column_name(name), normalize_column_name) > 0;
}

// A column such as status or execution_date can say that a row must not be paid now.
void check_unknown_columns(const CsvHeader& header, InstructionChecker& checker) {
  for (size_t index = 0; index < header.names.size(); ++index) {
    const std::string& name = header.names[index];
    if (name.empty() || std::ranges::count(header.field_indexes, index) > 0 ||
        is_ignored_column(name, checker.get_options()))
      continue;
    checker.record_error(header.line_number,
                         fmt::format("column {0} is not supported, and could change the payments; "
                                     "if it does not, set --ignore-column {0}",
                                     quote_text(name)));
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
  check_unknown_columns(header, checker);
  return header;
}

// A crash or an interrupted copy leaves blocks of zero bytes. One that starts and ends in a text would hide
// the rows that it has replaced.
void check_zero_bytes(std::string_view text, uint64_t line_number, InstructionChecker& checker) {
  if (text.find('\0') != std::string_view::npos)
    checker.throw_fatal_error(line_number, "the file has a zero byte, and may be damaged");
}

// Whether a value that has moved into column `index` always fails a check. A reference may be any text.
bool is_checked_column(const CsvHeader& header, size_t index) {
  const auto required_indexes = std::span(header.field_indexes).first(required_column_count);
  return index >= header.names.size() || header.names[index].empty() ||
         (index != header.field_indexes[reference] && std::ranges::count(required_indexes, index) > 0);
}

// An unquoted delimiter or an omitted field moves every later value. Only the field count reveals that if it
// can happen in the amount, or in a text directly before it, and no checked column follows.
bool requires_exact_field_count(const CsvHeader& header) {
  const size_t amount_index = *header.field_indexes[amount];
  const size_t next_index = amount_index + (header.field_indexes[reference] == amount_index + 1 ? 2 : 1);
  const bool follows_text = amount_index > 0 && !is_checked_column(header, amount_index - 1);
  return (header.delimiter == ',' || follows_text) && !is_checked_column(header, next_index);
}

// The same for the reference, whose change would let the repaired row pay again.
bool can_change_reference(const CsvHeader& header, size_t field_count) {
  const size_t index = *header.field_indexes[reference];
  const bool follows_text = index > 0 && !is_checked_column(header, index - 1);
  return (field_count > header.names.size() || follows_text) && !is_checked_column(header, index + 1);
}

// A surplus empty field is a trailing delimiter, or else the value of an optional last column, which an
// unquoted delimiter in an earlier text has moved. The values between them can pass every check.
bool can_hide_split_text(const CsvHeader& header) {
  const auto required_indexes = std::span(header.field_indexes).first(required_column_count);
  const size_t last_index = header.names.size() - 1;
  if (std::ranges::count(required_indexes, last_index) > 0) return false;
  for (size_t index = 0; index < last_index; ++index) {
    // The second part of a split reference is no valid time.
    const bool precedes_time =
        index == header.field_indexes[reference] && index + 1 == header.field_indexes[created_at];
    if (!is_checked_column(header, index) && index != header.field_indexes[value_date] && !precedes_time)
      return true;
  }
  return false;
}

void check_field_count(const CsvHeader& header, const std::vector<std::string>& fields) {
  bool is_valid = fields.size() == header.names.size() ||
                  !(requires_exact_field_count(header) || can_change_reference(header, fields.size()) ||
                    (fields.size() > header.names.size() && can_hide_split_text(header)));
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

// Converts the rows of one file, which must agree on the decimal mark and on the order of dates.
class RowParser {
 public:
  RowParser(const CsvHeader& header, InstructionChecker& checker)
      : header_(header), checker_(checker), options_(checker.get_options()) {}

  void parse_row(const CsvRow& row, TransferRequest& transfer) {
    check_total_row(row);
    check_field_count(header_, row.fields);
    check_unnamed_fields(row);
    transfer.reference = get_required_field(row, reference);
    check_spreadsheet_damage(transfer.reference);
    check_comment_marker(row);
    transfer.created_at = parse_time(row, created_at);
    transfer.debtor_account =
        checker_.resolve_account(column_names[debtor_account], get_required_field(row, debtor_account));
    transfer.creditor_account =
        checker_.resolve_account(column_names[creditor_account], get_required_field(row, creditor_account));
    const CurrencyRecord& currency_record = checker_.resolve_currency(get_required_field(row, currency));
    transfer.currency = currency_record.code;
    transfer.amount_minor =
        parse_localized_amount(get_required_field(row, amount), currency_record, options_.decimal_mark);
    if (row.end != RowEnd::line_break) check_last_row(row, currency_record);
    check_decimal_mark(row);
    transfer.payload = get_field(row, payload);
    check_moved_value_date(row);
    if (const std::string& date = get_field(row, value_date); !date.empty()) {
      const Timestamp due_time = parse_time(row, value_date);
      checker_.run_new_payment_check(
          [&] { check_due_time(column_names[value_date], date, due_time, options_); });
    }
  }

 private:
  // A notation, and the first line that has it.
  template <typename Notation>
  using FirstUse = std::optional<std::pair<Notation, uint64_t>>;

  const std::string& get_field(const CsvRow& row, Column column) const {
    static const std::string empty_field;
    const size_t index = header_.field_indexes[column].value_or(row.fields.size());
    return index < row.fields.size() ? row.fields[index] : empty_field;
  }

  const std::string& get_required_field(const CsvRow& row, Column column) const {
    const std::string& field = get_field(row, column);
    if (field.empty()) throw_error(ErrorCode::invalid_argument, "{} is empty", column_names[column]);
    return field;
  }

  // The label of a total can be in any column.
  void check_total_row(const CsvRow& row) const {
    const auto is_empty = [&](Column column) { return get_field(row, column).empty(); };
    if (is_empty(amount) ||
        std::ranges::count_if(std::array{reference, created_at, debtor_account, creditor_account}, is_empty) <
            3)
      return;
    throw_error(ErrorCode::invalid_argument,
                "the row has the amount {} but no payment, like a total; delete it, and pass a total as "
                "--control-sum",
                quote_text(get_field(row, amount)));
  }

  // check_field_count covers the fields after the amount.
  void check_unnamed_fields(const CsvRow& row) const {
    for (size_t index = 0; index < std::min(*header_.field_indexes[amount], row.fields.size()); ++index) {
      if (!header_.names[index].empty() || row.fields[index].empty() || is_ignored_column("", options_))
        continue;
      throw_error(ErrorCode::invalid_argument,
                  "{} is in column {}, which has no name; if it does not change the payment, set "
                  "--ignore-column \"\"",
                  quote_text(row.fields[index]), index + 1);
    }
  }

  // An omitted field moves value_date into an earlier text column, where it would not delay the payment.
  void check_moved_value_date(const CsvRow& row) const {
    if (row.fields.size() >= header_.names.size()) return;
    const size_t date_index = header_.field_indexes[value_date].value_or(0);
    const size_t omitted_count = std::min(header_.names.size() - row.fields.size(), date_index);
    for (size_t index = date_index - omitted_count; index < std::min(date_index, row.fields.size());
         ++index) {
      if (is_checked_column(header_, index) || !is_future_date(row.fields[index])) continue;
      throw_error(ErrorCode::invalid_argument,
                  "the row has {} of {} fields, so {} may be its value_date; add the empty fields",
                  row.fields.size(), header_.names.size(), quote_text(row.fields[index]));
    }
  }

  bool is_future_date(const std::string& text) const {
    // A failed parse tries every format, which takes as long as reading 30 rows.
    // A space in a format matches any white space, or none. Without spaces, only a year 20xx counts: the
    // parser also reads the invoice number MAR123456 as 12 March 3456.
    static const std::regex date_prefix(
        R"(\d{1,4}[-/.\s]+\w{1,9}[-/.\s]+\d|2\d{3}[01]\d[0-3]\d(?:(?!\d)|\d{1,2}:)|)"
        R"([a-z]{3,9} +\d{1,2},? +\d{4}|)"
        R"((?:\d{1,2}\s*)?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\s*(?:\d{1,2},?\s*)?)"
        R"(20\d\d(?:(?!\d)|\d{1,2}:))",
        std::regex::icase);
    if (!std::regex_search(text.substr(0, max_date_bytes), date_prefix,
                           std::regex_constants::match_continuous))
      return false;
    return std::ranges::any_of(
        std::array{DateOrder::day_first, DateOrder::month_first}, [&](DateOrder order) {
          Timestamp time = 0;
          return describe_failure([&] {
                   time = parse_localized_time(text, order, options_.time_zone, "");
                 }).empty() &&
                 !describe_failure([&] { check_due_time("", text, time, options_); }).empty();
        });
  }

  template <typename Notation>
  void check_notation(const CsvRow& row, Column column, Notation notation, FirstUse<Notation>& first_use,
                      std::string_view description) {
    if (!first_use) first_use.emplace(notation, row.line_number);
    if (first_use->first == notation) return;
    throw_error(ErrorCode::invalid_argument, "{} {} has another {} than line {}; a file must use one style",
                column_names[column], quote_text(get_field(row, column)), description, first_use->second);
  }

  // A row that was commented out would settle, under a new reference. A marker on every row is a prefix, as
  // in #1001.
  void check_comment_marker(const CsvRow& row) {
    const bool has_marker = row.fields[0].starts_with('#') || row.fields[0].starts_with("//");
    if (!comment_marker_) comment_marker_.emplace(has_marker, row.line_number);
    if (comment_marker_->first == has_marker) return;
    throw_error(
        ErrorCode::invalid_argument,
        "line {} starts with # or //, unlike line {}, and may be commented out; delete it, or if it is a "
        "payment, put another column first",
        has_marker ? row.line_number : comment_marker_->second,
        has_marker ? comment_marker_->second : row.line_number);
  }

  void check_decimal_mark(const CsvRow& row) {
    if (options_.decimal_mark) return;
    if (const auto mark = find_decimal_mark(get_field(row, amount)))
      check_notation(row, amount, *mark, decimal_mark_, "decimal mark");
  }

  Timestamp parse_time(const CsvRow& row, Column column) {
    const std::string& text = get_required_field(row, column);
    const Timestamp time =
        parse_localized_time(text, options_.date_order, options_.time_zone, column_names[column]);
    if (const DateOrder order = find_date_order(text);
        order != DateOrder::unspecified && options_.date_order == DateOrder::unspecified) {
      check_notation(row, column, order, date_order_, "order of day and month");
    }
    return time;
  }

  // Refuses a row without a line break if it can be the start of a row with other values.
  void check_last_row(const CsvRow& row, const CurrencyRecord& currency_record) const {
    const size_t last_index = row.fields.size() - 1;
    const auto column = static_cast<size_t>(std::ranges::find(header_.field_indexes, last_index) -
                                            header_.field_indexes.begin());
    // In a payload, the last quote can be the first of an escaped pair.
    bool is_complete = column == column_names.size() || column == currency ||
                       (row.end == RowEnd::closing_quote && column != payload);
    if (column == amount) {
      is_complete |=
          !options_.control_sum.empty() ||
          is_complete_amount(row.fields.back(), currency_record, options_.decimal_mark || decimal_mark_);
    }
    if (is_complete && row.fields.size() >= header_.names.size()) return;
    throw_error(ErrorCode::invalid_argument,
                "the file may be truncated: it ends with {} and no line break; if the row is complete, add a "
                "line break{}",
                quote_text(row.fields.back()),
                column == amount && !is_complete ? " or set --control-sum" : "");
  }

  const CsvHeader& header_;
  InstructionChecker& checker_;
  const PaymentFileOptions& options_;
  FirstUse<bool> comment_marker_;
  FirstUse<char> decimal_mark_;
  FirstUse<DateOrder> date_order_;
};

}  // namespace

void check_spreadsheet_damage(const std::string& text) {
  static const std::regex scientific_notation(R"(\d([.,]\d+)?[Ee]\+\d+|\d[.,]\d+[Ee]\d+)");
  if (text.size() <= max_reference_bytes && text.find_first_of("+.,") != std::string::npos &&
      std::regex_match(text, scientific_notation)) {
    throw_error(ErrorCode::invalid_argument,
                "reference {} is a number that a spreadsheet has rounded; format the column as text",
                quote_text(text));
  }
  // Such as #N/A, #REF!, #YOK and #Error, or a column that is too narrow. A reference such as #4711 has a
  // digit.
  static const std::regex error_value(R"(#\S+[!?]|#\D+|#DIV/0|Err:\d{3})");
  if (text.size() <= max_reference_bytes && (text.starts_with('#') || text.starts_with("Err:")) &&
      std::regex_match(text, error_value)) {
    throw_error(ErrorCode::invalid_argument,
                "reference {} is a spreadsheet's error value; repair its formula", quote_text(text));
  }
}

void read_csv_instructions(std::istream& input, InstructionChecker& checker) {
  TextChunkReader reader(input);
  std::string chunk = reader.read_chunk();
  const CsvHeader header = read_header(chunk, checker);
  check_zero_bytes(std::string_view(chunk).substr(0, header.end_offset), 1, checker);
  chunk.erase(0, header.end_offset);
  if (chunk.empty()) chunk = reader.read_chunk();

  CsvParser parser(header.delimiter, header.line_number + 1);
  RowParser row_parser(header, checker);
  PaymentInstruction instruction;
  for (;; chunk = reader.read_chunk()) {
    for (const CsvRow& row : parser.parse_chunk(chunk)) {
      if (row.fields == header.names) continue;
      for (const std::string& field : row.fields) check_zero_bytes(field, row.line_number, checker);
      checker.add_instruction(row.line_number, [&]() -> PaymentInstruction& {
        checker.set_current_transfer(instruction.transfer);
        row_parser.parse_row(row, instruction.transfer);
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
