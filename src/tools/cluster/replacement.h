#pragma once

#include "tools/cluster/cluster_directory.h"

namespace lemark {

// Replaces replica `id` of a running local cluster by a new replica with a new ID and key, through a proposal
// that the directory's governor keys sign. Returns the new ID. After a failure, a second call continues.
ReplicaId replace_replica(const ClusterDirectory& directory, ReplicaId id, Duration timeout);

}  // namespace lemark
