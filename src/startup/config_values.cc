#include "startup/config_values.h"

namespace lemark {

void read_integer(TomlReader& file, std::string_view key, uint64_t min_value, uint64_t max_value,
                  uint64_t& value) {
  value = file.get_integer(key, min_value, max_value, value);
}

void read_milliseconds(TomlReader& file, std::string_view key, uint64_t min_value, Duration& value,
                       uint64_t max_value) {
  if (file.has_key(key)) value = std::chrono::milliseconds(file.get_integer(key, min_value, max_value));
}

std::filesystem::path read_unresolved_path(TomlReader& file, std::string_view key,
                                           const std::filesystem::path& base) {
  const std::string text = file.get_string(key);
  if (text.empty()) file.throw_key_error(key, "the path is empty");
  return std::filesystem::absolute(base / text);
}

std::filesystem::path read_path(TomlReader& file, std::string_view key, const std::filesystem::path& base) {
  return std::filesystem::weakly_canonical(read_unresolved_path(file, key, base));
}

bool is_inside(const std::filesystem::path& path, const std::filesystem::path& directory) {
  return (path / "").string().starts_with((directory / "").string());
}

}  // namespace lemark
