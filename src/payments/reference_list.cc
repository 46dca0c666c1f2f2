#include "payments/reference_list.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <regex>
#include <sstream>

#include "api/reference.h"
#include "common/sort_unique.h"
#include "common/text.h"
#include "payments/csv_parser.h"
#include "payments/csv_reader.h"

namespace lemark {
namespace {

constexpr size_t max_title_line_count = 100;
constexpr const char* column_delimiters = ",;|";
// These can stand between a reference and a label, a comment or another value.
constexpr const char* separators = " :=^~!\\\"'`()[]{}<>";

std::string decode_text(const std::string& content) {
  std::istringstream input(content);
  TextChunkReader reader(input);
  std::string text;
  for (std::string chunk; !(chunk = reader.read_chunk()).empty();) text += chunk;
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &text);
  return text;
}

// Returns nothing if `line` has a misplaced quote, or a delimiter outside quotes.
std::optional<std::string> parse_single_field(const std::string& line) {
  if (line.find_first_not_of(",;|\t ") == std::string::npos) return "";
  if (!line.starts_with('"'))
    return line.find_first_of(",;|\t\"") == std::string::npos ? std::optional(line) : std::nullopt;
  const std::vector<CsvRow> rows = CsvParser(',', 1).parse_chunk(line + '\n');
  if (rows.empty() && line.size() > 1 && line.find_first_not_of("\" ") == std::string::npos) return "";
  if (rows.size() != 1 || rows.front().fields.size() != 1) return std::nullopt;
  return normalize_reference(rows.front().fields.front());
}

bool is_column_name(std::string_view text) {
  const std::string name = absl::AsciiStrToLower(std::string(text));
  return name == "reference" || name == "references";
}

bool is_valid_reference(std::string_view text) {
  return text.size() <= max_reference_bytes && is_printable_ascii(text);
}

// A spreadsheet that has read a table with the wrong delimiter quotes whole rows.
bool is_probable_row(const std::string& value) {
  if (value.find_first_of(column_delimiters) != std::string::npos) return true;
  if (value.find_first_of(separators) == std::string::npos) return false;
  static const std::regex amount(R"([ :=^~!\\][-+]?\d[\d.,']*[.,]\d\d($|[^\d.]))");
  const std::vector<std::string> words = absl::StrSplit(value, absl::ByAnyChar(separators));
  return std::ranges::any_of(words, is_uuid) || std::regex_search(value, amount);
}

// Such as a bullet, a comment marker, brackets, or the apostrophe that marks text in a spreadsheet.
bool has_markup(std::string_view value) {
  const bool has_number_prefix = value.size() > 1 && value[0] == '#' && absl::ascii_isdigit(value[1]);
  return !(absl::ascii_isalnum(value.front()) || has_number_prefix) ||
         !(absl::ascii_isalnum(value.back()) || value.back() == '=');
}

void check_ambiguity(const std::string& value, bool is_quoted) {
  check_spreadsheet_damage(value);
  if (is_probable_row(value) || (!is_quoted && value.find(' ') != std::string::npos)) {
    throw_error(ErrorCode::invalid_argument,
                "{} may be several values; delete titles and all columns but the references",
                quote_text(value));
  }
  if (has_markup(value))
    throw_error(ErrorCode::invalid_argument, "{} starts or ends with punctuation; delete it",
                quote_text(value));
}

// Returns 0 without a header row.
size_t find_header_line_number(const std::vector<std::string>& lines) {
  for (size_t index = 0; index < std::min(lines.size(), max_title_line_count + 1); ++index) {
    if (is_column_name(parse_single_field(normalize_reference(lines[index])).value_or(""))) return index + 1;
  }
  return 0;
}

}  // namespace

std::vector<std::string> parse_reference_list(const std::string& content, bool is_verbatim) {
  const std::vector<std::string> lines = absl::StrSplit(decode_text(content), '\n');
  const size_t header_line_number = is_verbatim ? 0 : find_header_line_number(lines);
  std::vector<std::string> references;
  for (size_t line_number = 1; line_number <= lines.size(); ++line_number) {
    const std::string line = normalize_reference(lines[line_number - 1]);
    std::optional<std::string> value = parse_single_field(line);
    if (line_number == header_line_number || (value && value->empty())) continue;
    // Sorting can move a reference above the header row, so a title that is a valid one is listed too.
    const bool is_title = line_number < header_line_number && value && value->find(' ') != std::string::npos;
    if (!value || !is_valid_reference(*value)) {
      if (is_title) continue;
      throw_error(
          ErrorCode::invalid_argument,
          "line {} is not one reference of at most {} printable ASCII characters: {}; delete the other "
          "columns, and quote a reference that has one of , ; | \" as in CSV",
          line_number, max_reference_bytes, quote_text(line));
    }
    try {
      if (!is_title && !is_verbatim) check_ambiguity(*value, line.starts_with('"'));
    } catch (const Error& error) {
      throw_error(error.get_code(), "line {}: {}. If every value is exactly a reference, pass --verbatim",
                  line_number, error.what());
    }
    references.push_back(std::move(*value));
  }
  sort_unique(references);
  return references;
}

}  // namespace lemark
