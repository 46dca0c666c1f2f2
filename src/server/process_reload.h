#pragma once

// Replaces the running program by a new instance, with the same process ID and arguments. To the disks and
// the peers this equals a kill and a start, and it needs no supervisor.

#include <cstdint>

namespace lemark {

enum class ReloadCause : uint8_t { memory_corruption, damaged_file };

// Call on the main thread, after block_signals and before the process opens files or sockets of its own.
void enable_process_reload();
// Any thread may call it. Without enable_process_reload, or if the program cannot be started, the process
// ends with status 1.
[[noreturn]] void reload_process(ReloadCause cause);
// How often this process has been reloaded after memory corruption.
unsigned get_reload_count();

}  // namespace lemark
