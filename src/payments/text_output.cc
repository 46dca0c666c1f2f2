#include "payments/text_output.h"

#include <algorithm>
#include <array>

namespace lemark {
namespace {

bool is_formula(std::string_view field) {
  const size_t offset = field.find_first_not_of(' ');
  if (offset == std::string_view::npos) return false;
  if (field[offset] == '-')
    return field.find_first_not_of("0123456789.", offset + 1) != std::string_view::npos;
  return std::string_view("=+@\t\r\n").find(field[offset]) != std::string_view::npos;
}

// A semicolon or tab is a delimiter in the spreadsheets of some locales.
bool requires_csv_quotes(char character) {
  constexpr uint64_t mask = UINT32_MAX | uint64_t{1} << ',' | uint64_t{1} << '"' | uint64_t{1} << ';';
  // Without a branch, which the digits and letters of a UUID would mispredict.
  return (mask >> std::min<unsigned char>(character, 63) & 1) != 0;
}

// A spreadsheet with such a delimiter ignores the quotes of a field that follows a comma, so a cell or a row
// can begin after any of these characters, and with a quote.
bool can_end_cell(char character) {
  return std::string_view(";\t\r\n").find(character) != std::string_view::npos;
}

bool starts_formula_cell(std::string_view text) {
  const size_t offset = text.find_first_not_of(" \"");
  return offset != std::string_view::npos &&
         std::string_view("=+-@").find(text[offset]) != std::string_view::npos;
}

void append_csv_field(std::string& output, std::string_view field) {
  const bool is_quoted = std::ranges::any_of(field, requires_csv_quotes);
  if (is_quoted) output += '"';
  if (is_formula(field)) output += '\'';
  if (!is_quoted) {
    output += field;
    return;
  }
  for (size_t offset = 0; offset < field.size(); ++offset) {
    output.append(field[offset] == '"' ? 2 : 1, field[offset]);
    if (can_end_cell(field[offset]) && starts_formula_cell(field.substr(offset + 1))) output += '\'';
  }
  output += '"';
}

// Returns "" for a byte that needs no escape.
constexpr std::string_view get_xml_escape(char character) {
  switch (character) {
    case '&':
      return "&amp;";
    case '<':
      return "&lt;";
    case '>':
      return "&gt;";
    case '"':
      return "&quot;";
    case '\t':
      return "&#9;";
    case '\n':
      return "&#10;";
    case '\r':
      return "&#13;";
    default:
      return static_cast<unsigned char>(character) < ' ' ? "\ufffd" : "";
  }
}

constexpr auto needs_xml_escape = [] {
  std::array<bool, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte)
    table[byte] = !get_xml_escape(static_cast<char>(byte)).empty();
  return table;
}();

}  // namespace

void append_xml_text(std::string& output, std::string_view text) {
  size_t copied_size = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (!needs_xml_escape[static_cast<unsigned char>(text[offset])]) continue;
    output.append(text.substr(copied_size, offset - copied_size)).append(get_xml_escape(text[offset]));
    copied_size = offset + 1;
  }
  output += text.substr(copied_size);
}

void append_xml_element(std::string& output, std::string_view name, std::string_view text) {
  if (text.empty()) return;
  output.append("<").append(name).append(">");
  append_xml_text(output, text);
  output.append("</").append(name).append(">");
}

void append_csv_row(std::string& output, std::initializer_list<std::string_view> fields) {
  for (const std::string_view& field : fields) {
    if (&field != fields.begin()) output += ',';
    append_csv_field(output, field);
  }
  output += "\r\n";
}

}  // namespace lemark
