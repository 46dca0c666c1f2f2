#include "server/format_guard.h"

#include "server/directory_identity.h"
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

void replace_with_symlink(const fs::path& path, const fs::path& target) {
  if (fs::is_symlink(path) && fs::read_symlink(path) == target) return;
  const fs::path temporary_path = path.string() + ".link";
  fs::remove(temporary_path);
  fs::create_symlink(target, temporary_path);
  publish_file(get_posix_file_system(), temporary_path, path);
}

fs::path get_tool_guard_directory(const ServerConfig& config) {
  return config.replica.data_directory / tool_guard_directory_name;
}

// The audit and the recovery of version 1 fail on any `.frames` file whose name is no index. Later ones skip
// the files beside an entry that is named like the subdirectory of an archive.
void refuse_version_1_tools(const ServerConfig& config) {
  FileSystem& file_system = get_posix_file_system();
  const fs::path directory = get_tool_guard_directory(config);
  file_system.create_directories(directory);
  for (const char* name : {"9999999999999", "format-version-2.frames"}) {
    if (!file_system.has_path(directory / name))
      replace_file(file_system, directory / name, to_byte_view("Keep this file. It stops lemark 1.0.0.\n"));
  }
}

}  // namespace

FormatGuard::FormatGuard(const ServerConfig& config) : config_(config) {
  record_version(read_directory_format_version(config));
}

void FormatGuard::record_version(FormatVersion version) {
  if (version <= recorded_version_) return;
  const std::scoped_lock lock(mutex_);
  if (version <= recorded_version_) return;
  if (version == salted_format_version) {
    refuse_version_1_builds();
  } else {
    refuse_builds_below(version);
  }
  recorded_version_ = version;
}

// Neither build can create a file through these two links, but that of version 2 must still start. Only it
// first replaces the unreadable `identity`. The other link then resolves, so it removes that too.
void FormatGuard::refuse_version_1_builds() const {
  const fs::path anchor_path = get_temporary_anchor_path(config_);
  if (fs::is_directory(anchor_path)) return;
  replace_with_symlink(config_.replica.signer_directory / identity_file_name, "lemarkd-1.0.0/must-not-start");
  replace_with_symlink(anchor_path, identity_file_name);
  refuse_version_1_tools(config_);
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
  // From here on, the headers of the log files stop those tools.
  fs::remove(get_tool_guard_directory(config_) / "format-version-2.frames");
  fs::remove_all(get_tool_guard_directory(config_));
}

}  // namespace lemark
