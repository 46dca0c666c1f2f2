#include "common/file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "common/error.h"

namespace lemark {
namespace {

// Returns `result`, or throws with errno if it is negative.
template <typename Integer>
Integer check_system_call(Integer result, std::string_view operation, const std::filesystem::path& path) {
  if (result >= 0) return result;
  const int error_number = errno;
  throw_error(error_number == ENOENT ? ErrorCode::not_found : ErrorCode::io_failure, "cannot {} {}: {}",
              operation, path.string(), std::generic_category().message(error_number));
}

void sync_parent_directory(const std::filesystem::path& path) {
  const auto directory = std::filesystem::absolute(path).parent_path();
  const int descriptor = check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), "open", directory);
  const absl::Cleanup close_directory = [descriptor] { close(descriptor); };
  check_system_call(fsync(descriptor), "sync", directory);
}

// Writes a temporary file beside `path`, and gives it that name with `publish_file` (rename or link).
void write_and_publish(const std::filesystem::path& path, std::string_view content, mode_t mode,
                       int (*publish_file)(const char*, const char*)) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = check_system_call(mkostemp(temporary_path.data(), O_CLOEXEC), "create", path);
  const absl::Cleanup remove_temporary_file = [&] {
    close(descriptor);
    unlink(temporary_path.c_str());
  };
  check_system_call(fchmod(descriptor, mode), "set the mode of", path);
  while (!content.empty()) {
    content.remove_prefix(
        check_system_call(write(descriptor, content.data(), content.size()), "write", path));
  }
  check_system_call(fsync(descriptor), "sync", path);
  check_system_call(publish_file(temporary_path.c_str(), path.c_str()), "create", path);
  sync_parent_directory(path);
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path, size_t max_bytes) {
  const int descriptor = check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open", path);
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  std::string content;
  std::array<char, 65536> buffer;
  while (const auto size = check_system_call(read(descriptor, buffer.data(), buffer.size()), "read", path)) {
    content.append(buffer.data(), size);
    if (content.size() > max_bytes) {
      throw_error(ErrorCode::invalid_argument, "{} exceeds the limit of {} bytes", path.string(), max_bytes);
    }
  }
  return content;
}

std::ifstream open_input_file(const std::filesystem::path& path) {
  std::ifstream input(path, std::ios::binary);
  check_system_call(input ? 0 : -1, "open", path);
  return input;
}

void check_replaceable_path(const std::filesystem::path& path) {
  std::error_code error;
  const auto status = std::filesystem::symlink_status(path, error);
  if (std::filesystem::exists(status) && !std::filesystem::is_regular_file(status)) {
    throw_error(ErrorCode::invalid_argument, "{} exists and is not a regular file", path.string());
  }
}

void set_private_umask() { umask(S_IRWXG | S_IRWXO); }

std::error_code restrict_directory_access(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  constexpr fs::perms shared_permissions = fs::perms::group_all | fs::perms::others_all;
  std::error_code last_error;
  if ((fs::status(directory, last_error).permissions() & shared_permissions) == fs::perms::none) return {};
  const auto restrict_access = [&](const fs::path& path) {
    std::error_code error;
    fs::permissions(path, shared_permissions, fs::perm_options::remove, error);
    if (error) last_error = error;
  };
  std::error_code list_error;
  fs::recursive_directory_iterator entry(directory, fs::directory_options::skip_permission_denied,
                                         list_error);
  for (; !list_error && entry != end(entry); entry.increment(list_error)) {
    if (!entry->is_symlink(list_error)) restrict_access(entry->path());
  }
  // The directory is last, so that the next call completes an interrupted one.
  restrict_access(directory);
  return list_error ? list_error : last_error;
}

void replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  check_replaceable_path(path);
  write_and_publish(path, content, mode, rename);
}

void create_new_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  if (access(path.c_str(), F_OK) == 0) {
    throw_error(ErrorCode::invalid_argument, "{} already exists", path.string());
  }
  write_and_publish(path, content, mode, link);
}

void raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace lemark
