#pragma once

#include "audit/stored_snapshot.h"

namespace lemark {

// `directory` is a data directory, or a copy of its snapshots.
std::filesystem::path locate_snapshot_directory(const std::filesystem::path& directory);

// `directory` is a data directory or a backup, or the snapshot directory in one.
std::filesystem::path locate_certified_catalog(const std::filesystem::path& directory);

// Opens the certified snapshot in a result of locate_snapshot_directory, and verifies every piece.
SharedStoredSnapshot load_certified_snapshot(WorkerPool& pool, const Configuration& genesis,
                                             const std::filesystem::path& directory);

}  // namespace lemark
