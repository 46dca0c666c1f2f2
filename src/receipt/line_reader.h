#pragma once

#include <string_view>

#include "common/text.h"

namespace lemark {

// Reads the newline-terminated lines of a C2SP file. Methods throw Error(invalid_argument).
class LineReader {
 public:
  explicit LineReader(std::string_view text) : remaining_(text) {}

  // Returns the next line without `prefix` and the newline. `line_name` is for the error message.
  std::string_view read_line(std::string_view line_name, std::string_view prefix = "") {
    const size_t line_end = remaining_.find('\n');
    if (line_end == std::string_view::npos) {
      throw_error(ErrorCode::invalid_argument, "truncated input: the {} line is missing or has no newline",
                  line_name);
    }
    const std::string_view line = remaining_.substr(0, line_end);
    if (!line.starts_with(prefix)) {
      throw_error(ErrorCode::invalid_argument, "the {} line {} does not start with \"{}\"", line_name,
                  quote_text(line), prefix);
    }
    remaining_.remove_prefix(line_end + 1);
    return line.substr(prefix.size());
  }

  void expect_line(std::string_view line_name, std::string_view expected_line) {
    if (const std::string_view line = read_line(line_name); line != expected_line) {
      throw_error(ErrorCode::invalid_argument, "the {} line is {}, expected {}", line_name, quote_text(line),
                  quote_text(expected_line));
    }
  }

  std::string_view get_remaining() const { return remaining_; }

 private:
  std::string_view remaining_;
};

}  // namespace lemark
