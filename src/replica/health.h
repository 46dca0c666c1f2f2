#pragma once

#include "replica/components.h"

namespace lemark {

// Returns "" if the replica can serve a new client now.
std::string describe_health_problem(const ReplicaComponents& components);

}  // namespace lemark
