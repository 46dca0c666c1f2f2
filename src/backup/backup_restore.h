#pragma once

#include "backup/backup_store.h"

namespace lemark {

// Reads every piece of the backup, verifies it against the backup's certificates, and writes a data directory
// with genesis.toml and history.txt into the empty `directory`. Throws an Error at the first defect.
void restore_backup(BackupStore& store, const BackupManifest& manifest,
                    const std::filesystem::path& directory);

// Restores the backup into a temporary directory, and audits it from its snapshot on. Only `known` is
// trusted. Returns the number of transfers that it has executed again. Throws an Error unless the backup is
// valid.
uint64_t verify_backup(BackupStore& store, const BackupManifest& manifest, const ConfigurationHistory& known);

}  // namespace lemark
