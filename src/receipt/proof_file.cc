#include "receipt/proof_file.h"

#include <fstream>

#include "common/text.h"
#include "receipt/receipt.h"
#include "receipt/recovery.h"
#include "receipt/revoked_governors.h"
#include "receipt/shortcut.h"

namespace lemark {
namespace {

constexpr std::string_view link_prefix = "link ";
constexpr std::string_view shortcut_prefix = "shortcut ";
// Up to this many changes, the whole history is short, and verifiers of every release read it.
constexpr uint64_t max_link_count = 4;
constexpr size_t max_line_bytes = 2 * max_receipt_bytes;

}  // namespace

std::string format_proof_line(std::string_view name, ByteView value) {
  return fmt::format("{} {}\n", name, to_base64(value));
}

std::string ConfigurationProofFormatter::format_header(std::string_view format_name,
                                                       const ConfigurationHistory& history,
                                                       bool requires_version_2) {
  uses_shortcuts_ = requires_version_2 || history.get_latest().number > max_link_count;
  return fmt::format("{}/v{}\n", format_name, uses_shortcuts_ ? 2 : 1);
}

std::string ConfigurationProofFormatter::format_lines(const ConfigurationHistory& history, uint64_t number) {
  std::string text;
  if (!uses_shortcuts_) {
    while (scanned_number_ < history.get_latest().number)
      text += format_proof_line("link", to_byte_view(history.get_link(++scanned_number_)));
    return text;
  }
  while (scanned_number_ < number) {
    if (changes_signers(history, ++scanned_number_)) text += format_shortcuts(history, scanned_number_);
  }
  return text + format_shortcuts(history, number);
}

std::string ConfigurationProofFormatter::format_shortcuts(const ConfigurationHistory& history,
                                                          uint64_t number) {
  if (proved_numbers_.contains(number)) return "";
  uint64_t base_number = *std::prev(proved_numbers_.lower_bound(number));
  uint64_t next_number = number;
  while (next_number > base_number + 1 && requires_predecessor(history, next_number)) --next_number;
  std::string text;
  for (; next_number <= number; base_number = next_number++) {
    text += format_proof_line("shortcut", encode_shortcut(history, next_number, base_number));
    proved_numbers_.insert(next_number);
  }
  return text;
}

ProofFileReader::ProofFileReader(std::istream& input, std::string_view format_name,
                                 ConfigurationHistory& history)
    : input_(input), history_(history), buffer_(std::make_unique_for_overwrite<char[]>(max_line_bytes)) {
  std::string_view line;
  while (line.empty() && !input_.eof()) line = read_raw_line();
  uses_shortcuts_ = line == fmt::format("{}/v2", format_name);
  if (!uses_shortcuts_ && line != fmt::format("{}/v1", format_name)) {
    throw_error(ErrorCode::invalid_argument, "the first line is {}, expected {}/v1 or v2", quote_text(line),
                format_name);
  }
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

void ProofFileReader::apply_link(std::string_view encoded) {
  if (++link_count_ > history_.get_latest().number) {
    history_.append_link(to_string_view(parse_base64(encoded)));
  } else if (history_.find_configuration(link_count_) == nullptr) {
    history_.add_shortcut(link_count_, to_string_view(parse_base64(encoded)));
  } else if (history_.find_resume_checkpoint(link_count_ - 1) != nullptr) {
    has_discarded_links_ = !to_string_view(parse_base64(encoded)).starts_with(recovery_header);
  }
}

std::string_view ProofFileReader::peek_line() {
  while (!next_line_ && !input_.eof()) {
    const std::string_view line = read_raw_line();
    if (uses_shortcuts_ && line.starts_with(shortcut_prefix)) {
      apply_shortcut(history_, parse_base64(line.substr(shortcut_prefix.size())));
    } else if (uses_shortcuts_ || !line.starts_with(link_prefix)) {
      if (!line.empty()) next_line_ = line;
    } else if (!has_discarded_links_) {
      apply_link(line.substr(link_prefix.size()));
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

void ProofFileReader::skip_values() {
  while (!peek_line().empty()) next_line_.reset();
}

void ProofFileReader::expect_end() {
  if (!peek_line().empty())
    throw_error(ErrorCode::invalid_argument, "unexpected line {}", quote_text(peek_line()));
}

ConfigurationHistory apply_proved_recoveries(const std::filesystem::path& path,
                                             const ConfigurationHistory& known) {
  // `known` may have other configurations with the same numbers, which the recovery has discarded.
  ConfigurationHistory proved(known.get_genesis());
  for (const char* format_name : {"lemark/evidence", "lemark/statement"}) {
    std::ifstream input(path);
    describe_failure([&] { ProofFileReader(input, format_name, proved).skip_values(); });
  }
  const std::vector<Recovery> proved_recoveries = list_recoveries(proved);
  if (proved_recoveries.empty()) return known;
  const std::vector<Recovery> known_recoveries = list_recoveries(known);
  if (proved.get_latest().origin != known.get_latest().origin ||
      !std::is_gt(compare_epochs(proved_recoveries, known_recoveries)) ||
      depends_on_revoked_governors(proved, known))
    return known;
  const size_t common_count = count_common_recoveries(proved_recoveries, known_recoveries);
  uint64_t end_number = proved_recoveries[common_count].configuration_number;
  if (common_count < known_recoveries.size())
    end_number = std::min(end_number, known_recoveries[common_count].configuration_number);
  for (const Configuration* configuration : known.list_configurations()) {
    const uint64_t number = configuration->number;
    if (number < end_number) describe_failure([&] { proved.add_shortcut(number, known.get_link(number)); });
  }
  return proved;
}

}  // namespace lemark
