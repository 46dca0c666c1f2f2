#pragma once

#include "replica/context.h"

namespace lemark {

// Reads the stored log back into the ledger and the consensus state. The data directory is untrusted,
// so its frames and certificates are checked like a peer's, and the log ends before an invalid frame.
void replay_log(ReplicaContext& context);

}  // namespace lemark
