#pragma once

#include "startup/server_config.h"

namespace lemark {

// Returns at once unless governors have removed the replica. Otherwise erases its key, streams its trace
// until the validator has all of it, and throws an Error that states the removal.
void finish_removal(const ServerConfig& config);

}  // namespace lemark
