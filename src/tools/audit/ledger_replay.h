#pragma once

#include <atomic>

#include "tools/audit/findings.h"
#include "tools/audit/worker_pool.h"

namespace lemark {

struct AuditContext {
  Configuration genesis;
  std::vector<std::filesystem::path> archives;
  WorkerPool& pool;
  std::atomic<uint64_t>& audited_bytes;
  std::vector<Recovery> known_recoveries;
};

// Re-executes the ledger in `directory` from genesis, and verifies every root, snapshot digest and
// signature. Only execution is serial.
AuditedLedger replay_ledger(const AuditContext& context, const std::filesystem::path& directory);

}  // namespace lemark
