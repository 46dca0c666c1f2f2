#pragma once

#include <csv.h>
#include <iconv.h>

#include <functional>
#include <istream>
#include <memory>
#include <string>
#include <vector>

namespace lemark {

// Reads a stream in chunks of UTF-8. Removes a byte order mark, and converts UTF-16 that has one.
class TextChunkReader {
 public:
  explicit TextChunkReader(std::istream& input);
  // Returns an empty string at the end of the input.
  std::string read_chunk();

 private:
  std::istream& input_;
  std::unique_ptr<void, decltype(&iconv_close)> converter_{nullptr, iconv_close};
  std::string unconverted_bytes_;
};

// How a row ends. Only the last row of the input can lack a line break.
enum class RowEnd : uint8_t { line_break, closing_quote, unterminated };

struct CsvRow {
  uint64_t line_number = 0;         // Of the row's first line.
  std::vector<std::string> fields;  // Without surrounding white space.
  RowEnd end = RowEnd::line_break;
};

// An incremental RFC 4180 parser on libcsv. Lines end with LF, CRLF or CR.
class CsvParser {
 public:
  CsvParser(char delimiter, uint64_t first_line_number);
  CsvParser(const CsvParser&) = delete;
  CsvParser& operator=(const CsvParser&) = delete;
  ~CsvParser();

  // Returns the rows that `chunk` completes, without empty rows. An empty chunk ends the input.
  std::vector<CsvRow> parse_chunk(std::string_view chunk);
  // True after a misplaced or unclosed quote.
  bool has_failed() const { return has_failed_; }
  uint64_t get_line_number() const { return row_.line_number; }
  size_t get_incomplete_row_bytes() const { return parser_.entry_pos + row_bytes_; }

 private:
  static void handle_field(void* data, size_t size, void* context);
  static void handle_row_end(int terminator, void* context);

  csv_parser parser_{};
  CsvRow row_;
  size_t row_bytes_ = 0;
  uint64_t quoted_line_count_ = 0;
  int previous_terminator_ = 0;
  bool ends_with_quote_ = false;
  bool has_failed_ = false;
  std::vector<CsvRow> rows_;
};

}  // namespace lemark
