#pragma once

#include "startup/server_config.h"

namespace lemark {

// Loads the replica's key. Throws an Error if the signer directory is not initialised, or if genesis
// lists another key for the replica.
SigningKey load_replica_key(const ServerConfig& config);

// Runs one replica until SIGTERM or SIGINT, and then ends the process. A failure is logged, and ends
// the process with status 1.
[[noreturn]] void run_daemon(const ServerConfig& config);

}  // namespace lemark
