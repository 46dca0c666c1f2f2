#pragma once

#include "history/manifest.h"
#include "tools/audit/findings.h"
#include "tools/audit/worker_pool.h"

namespace lemark {

// Checks the files that a replica derives from its frames: the leaves and certificates of sealed segments,
// and the stored snapshot.
class DerivedFileAudit {
 public:
  // Starts the checks that need no replayed ledger on `pool`.
  DerivedFileAudit(WorkerPool& pool, const std::filesystem::path& directory);

  // Compares the files with the replayed `ledger`, and adds their certificates and problems to it. Call once.
  void finish_audit(const Configuration& genesis, AuditedLedger& ledger);

 private:
  void audit_snapshot(const Configuration& genesis, AuditedLedger& ledger);

  const std::filesystem::path snapshot_directory_;
  std::vector<std::future<void>> piece_checks_;
  // By the manifest's path. A table of the reference tree has no certificate.
  std::map<std::filesystem::path, std::future<std::optional<CommitCertificate>>> segment_certificates_;
};

}  // namespace lemark
