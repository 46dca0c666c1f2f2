#pragma once

#include "audit/ledger_replay.h"
#include "history/manifest.h"

namespace lemark {

struct LedgerRanges {
  SharedStoredSnapshot start;  // Null for genesis. It is the only snapshot that the audit trusts.
  SnapshotsByIndex splits;     // Between the other two.
  SharedStoredSnapshot end;    // Null for the end of each directory.

  IndexRange get_indexes() const {
    return {start ? start->id.last_id.index + 1 : 1, end ? end->id.last_id.index : UINT64_MAX};
  }
};

// Replays the ranges of `directory` at once on `range_pool`, and joins them. A range counts only if its
// predecessor has recomputed the snapshot that it starts from, so the result is that of a single replay.
AuditedLedger replay_ranges(const AuditContext& context, WorkerPool& range_pool,
                            const std::filesystem::path& directory, const LedgerRanges& ranges);

}  // namespace lemark
