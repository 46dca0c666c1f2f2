#pragma once

// The container of evidence files and statements: a header line, and then lines of the form
// "<name> <base64 value>". In version 1, lines named `link` carry the whole configuration history. In version
// 2, lines named `shortcut` prove only the configurations that the file needs.

#include <istream>
#include <optional>
#include <set>

#include "receipt/recovery.h"

namespace lemark {

std::string format_proof_line(std::string_view name, ByteView value);

// Formats the header of a file, and the lines that prove its configurations.
class ConfigurationProofFormatter {
 public:
  // `format_name` is the header without its version.
  std::string format_header(std::string_view format_name, const ConfigurationHistory& history,
                            bool requires_version_2 = false);
  // The lines that must precede a use of configuration `number`, apart from those of earlier calls.
  std::string format_lines(const ConfigurationHistory& history, uint64_t number);

 private:
  std::string format_shortcuts(const ConfigurationHistory& history, uint64_t number);

  bool uses_shortcuts_ = false;
  uint64_t scanned_number_ = 0;  // Every link or change of signers through this configuration is in the file.
  std::set<uint64_t> proved_numbers_ = {0};
};

// Reads a file line by line, in bounded memory. Every method throws an Error on malformed input.
class ProofFileReader {
 public:
  // Adds the file's links to `history`, except those that it already has. Both must outlive the reader.
  ProofFileReader(std::istream& input, std::string_view format_name, ConfigurationHistory& history);

  // Returns the value of the next line if it has this name, and otherwise consumes nothing.
  std::optional<Bytes> read_optional_value(std::string_view name);
  Bytes read_value(std::string_view name);
  void skip_values();  // Through the end of the file.
  void expect_end();
  bool is_version_2() const { return uses_shortcuts_; }
  // The recoveries that the lines so far have added to the history.
  std::vector<Recovery> list_added_recoveries() const {
    return list_unknown_recoveries(history_, initial_history_);
  }
  // Of the line that was read last.
  uint64_t get_line_number() const { return line_number_; }

 private:
  // Returns the next line that is neither empty nor a link, or "" at the end.
  std::string_view peek_line();
  std::string_view read_raw_line();
  void apply_link(std::string_view encoded);

  std::istream& input_;
  ConfigurationHistory& history_;
  const ConfigurationHistory initial_history_{history_};
  std::unique_ptr<char[]> buffer_;
  std::optional<std::string_view> next_line_;
  uint64_t line_number_ = 0;
  uint64_t link_count_ = 0;
  bool has_discarded_links_ = false;  // A recovery of history_ has discarded the remaining links.
  bool uses_shortcuts_ = false;
};

// If the links of an evidence file or a statement prove a later epoch than that of `known`, returns the
// history of that epoch, and otherwise `known`. Other files are then verified with the result.
ConfigurationHistory apply_proved_recoveries(const std::filesystem::path& path,
                                             const ConfigurationHistory& known);

}  // namespace lemark
