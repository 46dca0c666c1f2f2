#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/error.h"

namespace lemark {

// Typed access to one TOML table. Every failure throws Error(invalid_argument) that names the file,
// the key and the cause. A getter without a default value requires its key.
class TomlReader {
 public:
  static TomlReader load_file(const std::filesystem::path& path);
  static TomlReader parse_text(std::string_view text, std::string_view source_name);

  bool has_key(std::string_view key) const { return table_->contains(key); }
  std::string get_string(std::string_view key, std::optional<std::string_view> default_value = {});
  bool get_boolean(std::string_view key, std::optional<bool> default_value = {});
  uint64_t get_integer(std::string_view key, uint64_t min_value, uint64_t max_value,
                       std::optional<uint64_t> default_value = {});
  // For these three, a missing key reads as an empty array or table.
  std::vector<std::string> get_strings(std::string_view key);
  std::vector<TomlReader> get_tables(std::string_view key);
  TomlReader get_table(std::string_view key);

  // Returns parse_value(get_string(key)), and adds the key to an Error that it throws.
  template <typename Parser>
  auto parse_string(std::string_view key, Parser&& parse_value) {
    const std::string text = get_string(key);
    try {
      return parse_value(text);
    } catch (const Error& error) {
      throw_key_error(key, error.what());
    }
  }

  // Throws if the table has a key that no getter has asked for, such as a misspelled one.
  void reject_unknown_keys() const;
  [[noreturn]] void throw_key_error(std::string_view key, std::string_view cause) const;

 private:
  TomlReader(std::shared_ptr<const toml::table> table, std::string key_prefix)
      : table_(std::move(table)), key_prefix_(std::move(key_prefix)) {}

  // Returns nullptr if `key` is missing and not required.
  const toml::node* find_node(std::string_view key, toml::node_type expected_type, bool is_required);

  std::shared_ptr<const toml::table> table_;
  std::string key_prefix_;  // Such as "genesis.toml: replicas[2].".
  std::set<std::string, std::less<>> known_keys_;
};

// `text` as a TOML string, with its quotes.
std::string quote_toml_string(std::string_view text);

}  // namespace lemark
