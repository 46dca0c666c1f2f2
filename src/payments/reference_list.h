#pragma once

#include <string>
#include <vector>

namespace lemark {

// Returns the normalised references of a CSV file with one column, sorted and unique. A line that stands for
// another reference than its own text would leave that one unlisted. So this throws Error(invalid_argument)
// for a value that may be a table's row, or that markup or a spreadsheet may have changed, unless
// `is_verbatim`.
std::vector<std::string> parse_reference_list(const std::string& content, bool is_verbatim);

}  // namespace lemark
