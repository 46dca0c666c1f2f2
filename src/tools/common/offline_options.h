#pragma once

// What the commands that verify a file offline share.

#include "tools/common/options.h"

namespace lemark {

struct OfflineOptions {
  std::filesystem::path genesis_path;
  std::filesystem::path history_path;
};

// Adds the required --genesis, and --history.
void add_offline_options(CLI::App& command, OfflineOptions& options);
ConfigurationHistory load_offline_history(const OfflineOptions& options);

// Runs `verify_file`. On an Error, prints {"valid": false} if `use_json`, and throws one that names `path`.
void run_verification(const std::filesystem::path& path, bool use_json,
                      const std::function<void()>& verify_file);

// Verifies a file that holds a signed checkpoint or a receipt, and returns its certificate.
CommitCertificate load_certificate(const ConfigurationHistory& history, const std::filesystem::path& path);

}  // namespace lemark
