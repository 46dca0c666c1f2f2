#pragma once

#include "audit/ledger_replay.h"
#include "history/manifest.h"

namespace lemark {

// Checks the files that a replica derives from its frames: the objects and certificates of sealed segments,
// and the stored snapshot.
class DerivedFileAudit {
 public:
  // Starts the checks that need no replayed ledger on `pool`, in `task_count` tasks. It skips the segments
  // outside `range`.
  DerivedFileAudit(WorkerPool& pool, size_t task_count, const std::filesystem::path& directory,
                   IndexRange range);

  // Compares the files with the replayed `ledger`, and adds their certificates and problems to it. Call once.
  void finish_audit(const AuditContext& context, AuditedLedger& ledger);

 private:
  void audit_snapshot(const Configuration& genesis, AuditedLedger& ledger);

  const std::filesystem::path directory_;
  const std::filesystem::path snapshot_directory_;
  const IndexRange range_;
  std::vector<std::future<void>> piece_checks_;
  std::vector<std::future<std::map<std::filesystem::path, std::string>>> segment_errors_;  // By object.
};

}  // namespace lemark
