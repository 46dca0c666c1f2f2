#pragma once

// Whole-file helpers for keys, configuration and command output. Replica data goes through
// io/file_system.h instead. Failures throw Error(not_found) or Error(io_failure) with the path.

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace lemark {

// Throws Error(invalid_argument) if the file has more than `max_bytes`.
std::string read_text_file(const std::filesystem::path& path, size_t max_bytes);

std::ifstream open_input_file(const std::filesystem::path& path);

// Throws Error(invalid_argument) if `path` is a directory, device, pipe or symbolic link, such as
// /dev/stdout, which a rename would itself replace.
void check_replaceable_path(const std::filesystem::path& path);

constexpr mode_t private_file_mode = 0600;
constexpr mode_t private_directory_mode = 0700;
// For content that every party may read, such as genesis.toml, a checkpoint or a certificate.
constexpr mode_t public_file_mode = 0644;

// Sets the process's umask to 077. It does not affect the `mode` of replace_file and create_new_file.
void set_private_umask();
// Removes the permissions of the group and of other users from `directory` and from everything under it,
// unless `directory` already lacks them. Returns the last failure, as for a file of another owner.
std::error_code restrict_directory_access(const std::filesystem::path& directory);

// Both are atomic and durable: a crash leaves the previous state or all of `content`.
void replace_file(const std::filesystem::path& path, std::string_view content,
                  mode_t mode = private_file_mode);
// Throws Error(invalid_argument) if `path` exists.
void create_new_file(const std::filesystem::path& path, std::string_view content,
                     mode_t mode = private_file_mode);

// Raises the limit on open file descriptors to its maximum, for a process with many connections.
void raise_file_limit();

}  // namespace lemark
