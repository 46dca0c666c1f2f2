#include "receipt/proof_file.h"

#include "common/text.h"
#include "receipt/receipt.h"

namespace lemark {
namespace {

constexpr std::string_view link_prefix = "link ";
constexpr size_t max_line_bytes = 2 * max_receipt_bytes;

}  // namespace

std::string format_proof_line(std::string_view name, ByteView value) {
  return fmt::format("{} {}\n", name, to_base64(value));
}

std::string format_link_lines(const ConfigurationHistory& history, uint64_t known_number) {
  std::string text;
  for (uint64_t number = known_number + 1; number <= history.get_latest().number; ++number) {
    text += format_proof_line("link", to_byte_view(history.get_link(number)));
  }
  return text;
}

ProofFileReader::ProofFileReader(std::istream& input, std::string_view header, ConfigurationHistory& history)
    : input_(input), history_(history), buffer_(std::make_unique_for_overwrite<char[]>(max_line_bytes)) {
  std::string_view line;
  while (line.empty() && !input_.eof()) line = read_raw_line();
  if (line != header)
    throw_error(ErrorCode::invalid_argument, "the first line is {}, expected {}", quote_text(line), header);
}

std::string_view ProofFileReader::read_raw_line() {
  input_.getline(buffer_.get(), max_line_bytes);
  ++line_number_;
  if (input_.fail() && !input_.eof()) {
    throw_error(ErrorCode::invalid_argument, "a line is unreadable or exceeds {} bytes", max_line_bytes);
  }
  // The count includes the newline, which the last line may lack.
  return strip_white_space(std::string_view(buffer_.get(), input_.gcount() - (input_.eof() ? 0 : 1)));
}

std::string_view ProofFileReader::peek_line() {
  while (!next_line_ && !input_.eof()) {
    const std::string_view line = read_raw_line();
    if (!line.starts_with(link_prefix)) {
      if (!line.empty()) next_line_ = line;
    } else if (++link_count_ > history_.get_latest().number) {
      history_.append_link(to_string_view(parse_base64(line.substr(link_prefix.size()))));
    }
  }
  return next_line_.value_or("");
}

std::optional<Bytes> ProofFileReader::read_optional_value(std::string_view name) {
  const std::string_view line = peek_line();
  if (!line.starts_with(name) || line.substr(name.size(), 1) != " ") return std::nullopt;
  next_line_.reset();
  return parse_base64(line.substr(name.size() + 1));
}

Bytes ProofFileReader::read_value(std::string_view name) {
  if (auto value = read_optional_value(name)) return std::move(*value);
  throw_error(ErrorCode::invalid_argument, "expected a line named {}, found {}", name,
              quote_text(peek_line()));
}

void ProofFileReader::expect_end() {
  if (!peek_line().empty())
    throw_error(ErrorCode::invalid_argument, "unexpected line {}", quote_text(peek_line()));
}

}  // namespace lemark
