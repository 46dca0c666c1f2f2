#pragma once

// What the commands that verify a file offline share.

#include "presentation/formats.h"
#include "receipt/recovery.h"
#include "tools/common/options.h"

namespace lemark {

struct OfflineOptions {
  std::filesystem::path genesis_path;
  std::filesystem::path history_path;
};

// Adds the required --genesis, and --history.
void add_offline_options(CLI::App& command, OfflineOptions& options);
ConfigurationHistory load_offline_configurations(const OfflineOptions& options);

// Adds the keys "drill" and "unknown_recoveries" to a verdict, where they apply.
void add_recovery_fields(const ConfigurationHistory& history, const std::vector<Recovery>& unknown_recoveries,
                         Json& report);

// Returns the report on one file, or throws an Error that says why the file does not verify. Adds the file's
// links to `history`.
using FileVerifier = std::function<Json(ConfigurationHistory& history, const std::filesystem::path& path)>;

// Prints a verdict on every file, and then throws if any failed. With `use_json`, one file gives an object
// with the key "valid", and several give an array of such objects, which also have the key "file".
// A disaster recovery that one file proves applies to all, and each verdict names it if the history lacks it.
void verify_files(const OfflineOptions& options, const std::vector<std::filesystem::path>& paths,
                  bool use_json, const FileVerifier& verify_file,
                  const std::function<void(const Json& report)>& print_text);

// Verifies a file that holds a signed checkpoint or a receipt, and returns its certificate.
CommitCertificate load_certificate(const ConfigurationHistory& history, const std::filesystem::path& path);

}  // namespace lemark
