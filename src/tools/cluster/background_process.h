#pragma once

// Detached processes of a local cluster. Each holds a POSIX lock on its lock file for as long as it
// lives, so a stale file or a reused process ID is never mistaken for it.

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace lemark {

// Runs `arguments` in a new session, with its output appended to `log_path`.
// Throws an Error if the program cannot start, or if a process holds `lock_path`.
pid_t start_background_process(const std::vector<std::string>& arguments,
                               const std::filesystem::path& lock_path, const std::filesystem::path& log_path);
// If the process has received SIGKILL, waits for its exit and returns nothing.
std::optional<pid_t> find_background_process(const std::filesystem::path& lock_path);
// Sends SIGTERM to all, and returns once they have exited. Kills those that take longer than 15 seconds.
void stop_background_processes(const std::vector<std::filesystem::path>& lock_paths);

// The path of the program `name` in the directory of the running program.
std::filesystem::path get_sibling_program(std::string_view name);

}  // namespace lemark
