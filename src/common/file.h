#pragma once

// Whole-file helpers for keys, configuration and command output. Replica data goes through
// io/file_system.h instead. Failures throw Error(not_found) or Error(io_failure) with the path.

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

namespace lemark {

// Throws Error(invalid_argument) if the file has more than `max_bytes`.
std::string read_text_file(const std::filesystem::path& path, size_t max_bytes);

// Both are atomic and durable: a crash leaves the previous state or all of `content`.
void replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode = 0644);
// Throws Error(invalid_argument) if `path` exists.
void create_new_file(const std::filesystem::path& path, std::string_view content, mode_t mode = 0644);

}  // namespace lemark
