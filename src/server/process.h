#pragma once

// Process-wide concerns of lemarkd.

#include <filesystem>
#include <functional>

#include "startup/server_config.h"

namespace lemark {

// Logs to standard error. In JSON, each line has `time`, `level`, `replica`, `thread` and `message`.
void configure_logging(const ServerConfig& config);

// Flushes the log and ends the process without unwinding, which to the disks equals a kill.
[[noreturn]] void exit_process(int exit_status);
// Runs `function`. An exception, such as a failed sync, is logged and ends the process with status 1.
// MemoryCorruption and ReloadRequired reload the process instead.
void run_or_exit(const std::function<void()>& function);

// Locks `directory` until the process ends. Throws Error(unavailable) if another process has locked it.
void lock_directory(const std::filesystem::path& directory);

// Call before any thread starts. It leaves SIGTERM and SIGINT to wait_for_stop_signal.
void block_signals();
// A write to a mapped file fails with SIGBUS, as on a full copy-on-write file system. This makes it an exit
// with status 1 and a message.
void exit_on_bus_error();
// Returns false after `timeout` without a signal.
bool wait_for_stop_signal(Duration timeout);

}  // namespace lemark
