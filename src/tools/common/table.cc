#include "tools/common/table.h"

#include <boost/algorithm/string.hpp>

namespace lemark {
namespace {

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  if (!value.is_string()) return value.dump();
  const auto& text = value.get_ref<const std::string&>();
  return is_printable_ascii(text) ? text : quote_text(text);
}

}  // namespace

void print_table(const Json& rows, const std::vector<std::string>& column_names) {
  constexpr size_t column_gap = 2;
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& name : column_names) {
    lines.front() += boost::to_upper_copy(name, std::locale::classic());
    for (size_t index = 0; index < rows.size(); ++index)
      lines[index + 1] += format_cell(rows[index].value(name, Json()));
    const size_t width = std::ranges::max_element(lines, {}, &std::string::size)->size() + column_gap;
    for (std::string& line : lines) line.resize(width, ' ');
  }
  for (const std::string& line : lines) fmt::print("{}\n", boost::trim_right_copy(line));
}

}  // namespace lemark
