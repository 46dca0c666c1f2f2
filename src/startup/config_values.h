#pragma once

// Readers of the value types that several parts of the lemarkd config share.

#include "common/toml_reader.h"
#include "common/types.h"

namespace lemark {

// Both keep the default in `value` if the file lacks `key`.
void read_integer(TomlReader& file, std::string_view key, uint64_t min_value, uint64_t max_value,
                  uint64_t& value);
void read_milliseconds(TomlReader& file, std::string_view key, uint64_t min_value, Duration& value,
                       uint64_t max_value = 3'600'000);

// Returns a canonical path. A relative one is relative to `base`.
std::filesystem::path read_path(TomlReader& file, std::string_view key, const std::filesystem::path& base);
// The same, but it follows no symbolic link.
std::filesystem::path read_unresolved_path(TomlReader& file, std::string_view key,
                                           const std::filesystem::path& base);
// True if `path` is `directory` or lies below it.
bool is_inside(const std::filesystem::path& path, const std::filesystem::path& directory);

}  // namespace lemark
