#pragma once

#include "startup/server_config.h"

namespace lemark {

// Removes the access of other users to the replica's existing data, traces and archived segments, and logs
// what it cannot change. It does not wait for an archive, whose volume may hang.
void restrict_replica_directories(const ServerConfig& config);

}  // namespace lemark
