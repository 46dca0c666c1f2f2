#pragma once

#include "replica/components.h"

namespace lemark {

// Returns "" if the replica can serve a new client now.
std::string describe_health_problem(const ReplicaComponents& components);
// Empty unless the operator should act although the replica serves. One query can cause it on every replica,
// so it must not make clients or load balancers avoid them.
std::string describe_health_warning(const ReplicaComponents& components);
// Unlike health, this does not depend on the history, the wall clock or the client port.
bool can_cosign_transfers(const ReplicaComponents& components);
// Returns "" unless a lasting condition keeps the replica from settling any new transfer.
std::string describe_write_problem(const ReplicaComponents& components);

}  // namespace lemark
