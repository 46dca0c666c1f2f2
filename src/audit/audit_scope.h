#pragma once

// Where an audit starts, is split and ends, and the result that it saves.

#include "audit/comparison.h"
#include "audit/ledger_ranges.h"

namespace lemark {

struct ScopeOptions {
  std::filesystem::path resume_directory;
  std::filesystem::path result_directory;
  std::filesystem::path key_source;
  std::filesystem::path passphrase_path;
  std::string signer_name;
  std::filesystem::path start_directory;
  std::filesystem::path end_directory;
  std::vector<std::filesystem::path> split_directories;
};

struct AuditScope {
  LedgerRanges ranges;
  std::vector<RequiredCheckpoint> required_checkpoints;
  LogIndex first_index = 1;  // The first entry that this audit, or one that it resumes, verifies.
  std::optional<SigningKey> key;
};

// Verifies the result and the snapshots that `options` name, and throws an Error for one that is unusable.
AuditScope load_audit_scope(WorkerPool& pool, const ScopeOptions& options,
                            const ConfigurationHistory& configurations);
// Requires options.result_directory, and an audit without problems.
void save_audited_ledger(WorkerPool& pool, const ScopeOptions& options, const AuditScope& scope,
                         const AuditedLedger& ledger);

}  // namespace lemark
