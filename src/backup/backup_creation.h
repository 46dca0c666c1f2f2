#pragma once

#include "backup/backup_store.h"

namespace lemark {

struct BackupOptions {
  std::filesystem::path replica_config_path;
  bool rewrites_pieces = false;  // Trusts nothing that the location holds.
  // How long it repeats attempts that fail.
  Duration timeout = std::chrono::seconds(30);
};

// Stores what a recovery needs besides the archives, as of the latest checkpoint that the replica has stored
// a certificate of. The replica may be running. Everything is verified against that certificate before the
// manifest is written. Of the signer directory, it reads only history.txt.
BackupManifest create_backup(const BackupOptions& options, BackupStore& store);

}  // namespace lemark
