#pragma once

// The container of evidence files and statements: a header line, and then lines of the form
// "<name> <base64 value>". Lines named `link` carry the configuration history, from number 1 on.

#include <istream>
#include <optional>

#include "receipt/configuration_history.h"

namespace lemark {

std::string format_proof_line(std::string_view name, ByteView value);
// The `link` lines to the configurations after `known_number`.
std::string format_link_lines(const ConfigurationHistory& history, uint64_t known_number);

// Reads a file line by line, in bounded memory. Every method throws an Error on malformed input.
class ProofFileReader {
 public:
  // Adds the file's links to `history`, except those that it already has. Both must outlive the reader.
  ProofFileReader(std::istream& input, std::string_view header, ConfigurationHistory& history);

  // Returns the value of the next line if it has this name, and otherwise consumes nothing.
  std::optional<Bytes> read_optional_value(std::string_view name);
  Bytes read_value(std::string_view name);
  void expect_end();
  // Of the line that was read last.
  uint64_t get_line_number() const { return line_number_; }

 private:
  // Returns the next line that is neither empty nor a link, or "" at the end.
  std::string_view peek_line();
  std::string_view read_raw_line();

  std::istream& input_;
  ConfigurationHistory& history_;
  std::unique_ptr<char[]> buffer_;
  std::optional<std::string_view> next_line_;
  uint64_t line_number_ = 0;
  uint64_t link_count_ = 0;
};

}  // namespace lemark
