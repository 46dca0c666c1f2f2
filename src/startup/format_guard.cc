#include "startup/format_guard.h"

#include "startup/directory_identity.h"
#include "storage/tool_guard.h"
#include "trace/trace_anchor.h"

namespace lemark {
namespace {

namespace fs = std::filesystem;

// Every start of the builds of versions 1 and 2 removes this file if it exists, and creates it. That is the
// first write of the former.
fs::path get_temporary_anchor_path(const ServerConfig& config) {
  return get_anchor_path(config.replica.signer_directory).string() + ".tmp";
}

// Release 1.2.0 left it beside a log of version 2. From version 3 on, the headers of the log files replace
// it.
void remove_tool_guard(const ServerConfig& config) {
  const fs::path directory = config.replica.data_directory / tool_guard_directory_name;
  fs::remove(directory / "format-version-2.frames");
  fs::remove_all(directory);
}

}  // namespace

FormatGuard::FormatGuard(const ServerConfig& config) : config_(config) {
  refuse_builds_below(std::max(read_directory_format_version(config), min_peer_protocol_version));
}

void FormatGuard::record_version(FormatVersion version) {
  if (version < min_peer_protocol_version || version <= recorded_version_) return;
  const std::scoped_lock lock(mutex_);
  if (version <= recorded_version_) return;
  refuse_builds_below(version);
  remove_tool_guard(config_);
  recorded_version_ = version;
}

// A build of version 1 reads no identity, but cannot remove a directory.
void FormatGuard::refuse_builds_below(FormatVersion version) const {
  FileSystem& file_system = get_posix_file_system();
  const fs::path directory = get_temporary_anchor_path(config_);
  if (!fs::is_directory(directory) || !file_system.has_path(directory / "README")) {
    if (!fs::is_directory(directory)) fs::remove(directory);
    file_system.create_directories(directory);
    replace_file(
        file_system, directory / "README",
        to_byte_view("Keep this directory. It stops lemarkd 1.0.0, which would destroy the log and the "
                     "signer state of this ledger.\n"));
  }
  write_directory_format_version(config_, version);
}

}  // namespace lemark
