#pragma once

#include "tools/audit/ledger_replay.h"
#include "tools/audit/record_source.h"

namespace lemark {

// Returns where to read the frames from the end of the archived history to `snapshot`, which a recovery must
// copy. `owner` is the directory of the snapshot, and context.archives has every source.
// Throws an Error unless a source has frames that lead from the archives to the snapshot's root.
LedgerSource find_unarchived_history(const AuditContext& context, const StoredSnapshot& snapshot,
                                     const std::filesystem::path& owner);

// Returns the content of the latest certified catalog in `directories` that belongs to `ledger`, or empty
// bytes. A catalog is left out if the archives lack one of its segments from `first_copied_index` on, because
// the new replicas would then drop the only copy.
Bytes select_certified_catalog(const AuditContext& context,
                               const std::vector<std::filesystem::path>& directories,
                               const AuditedLedger& ledger, LogIndex first_copied_index);

}  // namespace lemark
