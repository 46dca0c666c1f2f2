#pragma once

#include <atomic>

#include "audit/findings.h"
#include "audit/record_source.h"
#include "audit/worker_pool.h"

namespace lemark {

struct AuditContext {
  Configuration genesis;
  std::vector<std::filesystem::path> archives;
  WorkerPool& pool;
  std::atomic<uint64_t>& audited_bytes;
  LedgerBranch branch;  // That of the current epoch.
  bool uses_execution_model = true;

  // Where the ledger of `directory` continues after `start`, or after genesis if that is null.
  LedgerSource make_source(const std::filesystem::path& directory, const StoredSnapshot* start) const;
};

using SnapshotsByIndex = std::map<LogIndex, SharedStoredSnapshot>;

// Re-executes the ledger in `directory` from `start`, or from genesis if that is null, and verifies every
// root, snapshot digest and signature. Only execution is serial. It stops at the first of `ends` that the
// ledger has.
AuditedLedger replay_ledger(const AuditContext& context, const std::filesystem::path& directory,
                            const SharedStoredSnapshot& start = nullptr, const SnapshotsByIndex& ends = {});

}  // namespace lemark
