#pragma once

#include "recovery/unarchived_history.h"

namespace lemark {

using WarningHandler = std::function<void(const std::string&)>;

// A certified snapshot from which new replicas can start, since the sources hold the history around it.
struct RecoveryBase {
  std::filesystem::path directory;  // The source or the backup that has it.
  SnapshotProof proof;
  std::shared_ptr<StoredSnapshot> snapshot;
  UnarchivedHistory unarchived_history;
};

struct ReplayedSources {
  std::vector<RecoveryBase> snapshots;  // Every one with a valid certificate, even if no replay starts at it.
  std::vector<AuditedLedger> ledgers;
  std::map<std::filesystem::path, RecoveryBase> bases;  // By source, unless its replay started at genesis.
};

// The certified snapshots of `directories`, the latest first. Only their manifests are verified.
std::vector<RecoveryBase> list_snapshots(const AuditContext& context,
                                         const std::vector<std::filesystem::path>& directories,
                                         const WarningHandler& report_warning);

// Replays each of context.archives from the latest usable snapshot on its branch among
// `snapshot_directories`, or else from genesis.
ReplayedSources replay_sources(const AuditContext& context,
                               const std::vector<std::filesystem::path>& snapshot_directories,
                               const WarningHandler& report_warning);

}  // namespace lemark
