#pragma once

#include "tools/audit/ledger_replay.h"
#include "tools/audit/record_source.h"

namespace lemark {

struct UnarchivedHistory {
  LedgerSource source;
  // Entries before source.start_id of which no archive among the sources has an intact segment.
  std::vector<IndexRange> missing_ranges;
};

// Returns where to read the frames from the end of the intact archived history to `snapshot`, which a
// recovery must copy. context.archives has every source. It passes a gap in the archives, or after their end,
// only if no source can fill it. Throws an Error if the frames after the archives' end contradict the
// snapshot.
UnarchivedHistory find_unarchived_history(const AuditContext& context, const StoredSnapshot& snapshot);

// Returns the content of the latest certified catalog in `directories` that belongs to `ledger`, or empty
// bytes. A catalog is left out if the archives lack one of its segments from `first_copied_index` on, because
// the new replicas would then drop the only copy.
Bytes select_certified_catalog(const AuditContext& context,
                               const std::vector<std::filesystem::path>& directories,
                               const AuditedLedger& ledger, LogIndex first_copied_index);

}  // namespace lemark
