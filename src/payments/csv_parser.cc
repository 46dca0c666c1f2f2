#include "payments/csv_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cerrno>

#include "common/error.h"

namespace lemark {
namespace {

constexpr size_t chunk_bytes = size_t{64} * 1024;

// Also removes no-break spaces, which text pasted into a spreadsheet often has.
absl::string_view strip_white_space(absl::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  while (absl::ConsumePrefix(&text, "\u00a0") || absl::ConsumeSuffix(&text, "\u00a0")) {
    text = absl::StripAsciiWhitespace(text);
  }
  return text;
}

}  // namespace

TextChunkReader::TextChunkReader(std::istream& input) : input_(input) {
  std::string prefix(3, '\0');
  input.read(prefix.data(), std::ssize(prefix));
  input.clear();
  input.seekg(prefix == "\xef\xbb\xbf" ? std::ssize(prefix) : 0);
  if (prefix.starts_with("\xff\xfe") || prefix.starts_with("\xfe\xff")) {
    converter_.reset(iconv_open("UTF-8", "UTF-16"));
  }
}

std::string TextChunkReader::read_chunk() {
  std::string chunk(chunk_bytes, '\0');
  input_.read(chunk.data(), std::ssize(chunk));
  chunk.resize(input_.gcount());
  if (!converter_) return chunk;

  const bool is_at_end = chunk.empty();
  unconverted_bytes_ += chunk;
  chunk.resize(2 * unconverted_bytes_.size());
  char* source = unconverted_bytes_.data();
  char* target = chunk.data();
  size_t source_size = unconverted_bytes_.size();
  size_t target_size = chunk.size();
  const bool is_converted = iconv(converter_.get(), &source, &source_size, &target, &target_size) != SIZE_MAX;
  // EINVAL means that the chunk ends inside a character.
  if (!is_converted && (errno != EINVAL || is_at_end || target == chunk.data())) {
    throw_error(ErrorCode::invalid_argument, "the file has a UTF-16 byte order mark but is not valid UTF-16");
  }
  unconverted_bytes_.erase(0, unconverted_bytes_.size() - source_size);
  chunk.resize(chunk.size() - target_size);
  return chunk;
}

CsvParser::CsvParser(char delimiter, uint64_t first_line_number) : row_{first_line_number, {}} {
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, delimiter);
  // The default also treats a tab as white space, which would skip empty tab-separated fields.
  csv_set_space_func(&parser_, [](unsigned char character) { return static_cast<int>(character == ' '); });
}

CsvParser::~CsvParser() { csv_free(&parser_); }

std::vector<CsvRow> CsvParser::parse_chunk(std::string_view chunk) {
  has_failed_ = chunk.empty() ? csv_fini(&parser_, handle_field, handle_row_end, this) != 0
                              : csv_parse(&parser_, chunk.data(), chunk.size(), handle_field, handle_row_end,
                                          this) != chunk.size();
  if (!chunk.empty()) {
    ends_with_quote_ = chunk.back() == '"';
  } else if (!rows_.empty()) {
    rows_.back().end = ends_with_quote_ ? RowEnd::closing_quote : RowEnd::unterminated;
  }
  return std::exchange(rows_, {});
}

void CsvParser::handle_field(void* data, size_t size, void* context) {
  auto& self = *static_cast<CsvParser*>(context);
  const absl::string_view field(static_cast<const char*>(data), size);
  self.quoted_line_count_ += std::ranges::count(field, '\n');
  self.row_bytes_ += size + 1;
  self.row_.fields.emplace_back(strip_white_space(field));
}

void CsvParser::handle_row_end(int terminator, void* context) {
  auto& self = *static_cast<CsvParser*>(context);
  const int previous_terminator = std::exchange(self.previous_terminator_, terminator);
  if (self.row_.fields.empty() && previous_terminator == '\r' && terminator == '\n') return;
  CsvRow next_row{self.row_.line_number + 1 + std::exchange(self.quoted_line_count_, 0), {}};
  next_row.fields.reserve(self.row_.fields.size());
  if (!std::ranges::all_of(self.row_.fields, &std::string::empty)) self.rows_.push_back(std::move(self.row_));
  self.row_ = std::move(next_row);
  self.row_bytes_ = 0;
}

}  // namespace lemark
