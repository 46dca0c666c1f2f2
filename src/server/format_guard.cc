#include "server/format_guard.h"

#include "model/checked_trace_sink.h"
#include "server/directory_identity.h"
#include "trace/trace_anchor.h"

namespace lemark {
namespace {

namespace fs = std::filesystem;

// The temporary file through which every build replaces the file `identity`.
constexpr std::string_view notice_file_name = "identity.tmp";

void remove_if_present(const fs::path& path) {
  if (fs::exists(fs::symlink_status(path))) get_posix_file_system().remove_file(path);
}

void remove_format_notice(const fs::path& trace_directory) {
  if (!is_halted(trace_directory)) remove_if_present(get_halt_path(trace_directory));
  remove_if_present(trace_directory / notice_file_name);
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

// The builds of versions 1 and 2 both refuse to start if `halted` exists, and the second must still start.
// Only it first rewrites an identity that lacks its key, which renames the target of this link.
void FormatGuard::refuse_version_1_builds() const {
  const fs::path& directory = config_.trace_directory;
  const fs::path halt_path = get_halt_path(directory);
  if (is_halted(directory) || (fs::is_symlink(halt_path) && fs::exists(halt_path))) return;
  remove_format_notice(directory);
  clear_trace_identity_key(config_);
  FileSystem& file_system = get_posix_file_system();
  const auto notice = file_system.open_file(directory / notice_file_name, OpenMode::create_or_truncate);
  notice->write_content(to_byte_view(format_notice_text));
  notice->sync_data();
  fs::create_symlink(notice_file_name, halt_path);
  file_system.sync_directory(directory);
}

// A build of version 1 reads no identity. Its first write is this temporary file, which it then cannot
// create.
void FormatGuard::refuse_builds_below(FormatVersion version) const {
  FileSystem& file_system = get_posix_file_system();
  const fs::path directory = get_anchor_path(config_.replica.signer_directory).string() + ".tmp";
  if (!file_system.has_path(directory / "README")) {
    if (fs::is_regular_file(directory)) file_system.remove_file(directory);
    file_system.create_directories(directory);
    replace_file(
        file_system, directory / "README",
        to_byte_view("Keep this directory. It stops lemarkd 1.0.0, which would destroy the log and the "
                     "signer state of this ledger.\n"));
  }
  write_directory_format_version(config_, version);
  remove_format_notice(config_.trace_directory);
}

}  // namespace lemark
