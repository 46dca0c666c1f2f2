#include "common/toml_reader.h"

#include <fmt/ostream.h>

#include <algorithm>
#include <sstream>

#include "common/file.h"
#include "common/text.h"

namespace lemark {
namespace {

constexpr size_t max_toml_bytes = size_t{4} << 20;
constexpr size_t max_key_dot_count = 32;

// Returns the offset after the bare or quoted key that starts at `offset`, and after any blanks around it.
size_t skip_simple_key(std::string_view text, size_t offset) {
  offset = std::min(text.find_first_not_of(" \t", offset), text.size());
  if (offset == text.size() || text[offset] == '.') return text.size();
  if (const char quote = text[offset]; quote == '"' || quote == '\'') {
    for (++offset; offset < text.size() && text[offset] != quote; ++offset) {
      if (quote == '"' && text[offset] == '\\') ++offset;
    }
    ++offset;
  } else {
    offset = text.find_first_of(" \t\r\n.,=\"'[]{}", offset);
  }
  return std::min(text.find_first_not_of(" \t", offset), text.size());
}

// toml++ limits the nesting of values, but recurses without a limit over the tables of a dotted key.
void check_key_depth(std::string_view text, std::string_view source_name) {
  for (size_t start = text.find('.'); start != std::string_view::npos; start = text.find('.', start + 1)) {
    size_t dot_count = 0;
    for (size_t offset = start; offset < text.size() && text[offset] == '.';
         offset = skip_simple_key(text, offset + 1)) {
      if (++dot_count <= max_key_dot_count) continue;
      throw_error(ErrorCode::invalid_argument, "{}:{}: a dotted name has more than {} dots", source_name,
                  1 + std::ranges::count(text.substr(0, start), '\n'), max_key_dot_count);
    }
  }
}

}  // namespace

TomlReader TomlReader::load_file(const std::filesystem::path& path) {
  return parse_text(read_text_file(path, max_toml_bytes), path.string());
}

TomlReader TomlReader::parse_text(std::string_view text, std::string_view source_name) {
  check_key_depth(text, source_name);
  try {
    return {std::make_shared<const toml::table>(toml::parse(text)), fmt::format("{}: ", source_name)};
  } catch (const toml::parse_error& error) {
    throw_error(ErrorCode::invalid_argument, "{}:{}: {}", source_name, error.source().begin.line,
                error.description());
  }
}

const toml::node* TomlReader::find_node(std::string_view key, toml::node_type expected_type,
                                        bool is_required) {
  known_keys_.emplace(key);
  const toml::node* node = table_->get(key);
  if (node == nullptr && is_required) throw_key_error(key, "required key is missing");
  if (node != nullptr && node->type() != expected_type) {
    throw_key_error(
        key, fmt::format("expected {}, found {}", fmt::streamed(expected_type), fmt::streamed(node->type())));
  }
  return node;
}

std::string TomlReader::get_string(std::string_view key, std::optional<std::string_view> default_value) {
  const toml::node* node = find_node(key, toml::node_type::string, !default_value);
  return node != nullptr ? node->as_string()->get() : std::string(*default_value);
}

bool TomlReader::get_boolean(std::string_view key, std::optional<bool> default_value) {
  const toml::node* node = find_node(key, toml::node_type::boolean, !default_value);
  return node != nullptr ? node->as_boolean()->get() : *default_value;
}

uint64_t TomlReader::get_integer(std::string_view key, uint64_t min_value, uint64_t max_value,
                                 std::optional<uint64_t> default_value) {
  const toml::node* node = find_node(key, toml::node_type::integer, !default_value);
  if (node == nullptr) return *default_value;
  const int64_t value = node->as_integer()->get();
  if (std::cmp_less(value, min_value) || std::cmp_greater(value, max_value)) {
    throw_key_error(key, fmt::format("{} is outside the range {} to {}", value, min_value, max_value));
  }
  return static_cast<uint64_t>(value);
}

std::vector<std::string> TomlReader::get_strings(std::string_view key) {
  std::vector<std::string> strings;
  if (const toml::node* node = find_node(key, toml::node_type::array, false)) {
    for (const toml::node& element : *node->as_array()) {
      if (!element.is_string()) throw_key_error(key, "expected an array of strings");
      strings.push_back(element.as_string()->get());
    }
  }
  return strings;
}

std::vector<TomlReader> TomlReader::get_tables(std::string_view key) {
  std::vector<TomlReader> readers;
  if (const toml::node* node = find_node(key, toml::node_type::array, false)) {
    for (const toml::node& element : *node->as_array()) {
      if (!element.is_table()) throw_key_error(key, "expected an array of tables");
      readers.push_back(
          {{table_, element.as_table()}, fmt::format("{}{}[{}].", key_prefix_, key, readers.size())});
    }
  }
  return readers;
}

TomlReader TomlReader::get_table(std::string_view key) {
  const toml::node* node = find_node(key, toml::node_type::table, false);
  return {node != nullptr ? std::shared_ptr<const toml::table>(table_, node->as_table())
                          : std::make_shared<const toml::table>(),
          fmt::format("{}{}.", key_prefix_, key)};
}

void TomlReader::reject_unknown_keys() const {
  for (const auto& [key, value] : *table_) {
    if (!known_keys_.contains(key.str())) {
      throw_key_error(key.str(),
                      fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void TomlReader::throw_key_error(std::string_view key, std::string_view cause) const {
  throw_error(ErrorCode::invalid_argument, "{}{}: {}", key_prefix_,
              is_printable_ascii(key) ? std::string(key) : quote_text(key), cause);
}

std::string quote_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace lemark
