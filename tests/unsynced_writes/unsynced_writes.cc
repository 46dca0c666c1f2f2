// A library for LD_PRELOAD. It keeps the bytes that each pwrite replaces until the file is synced, so that
// tests/fault/unsynced_writes.py can restore them after a kill.
//
// $LEMARK_UNDO_DIRECTORY is CLUSTER/undo/REPLICA, and selects the files below CLUSTER/data/REPLICA and
// CLUSTER/signers/REPLICA. For each of them, it has the hard link INODE.link and the directory INODE, with
// one undo record TIME-OFFSET per unsynced write. While the file $LEMARK_UNDO_DIRECTORY.hang exists, their
// syncs block.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <thread>
#include <vector>

namespace {

using std::filesystem::path;

path get_descriptor_path(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

// Returns nothing if the file is not selected.
std::optional<path> find_record_directory(int descriptor) {
  const char* variable = std::getenv("LEMARK_UNDO_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  struct stat status {};
  if (variable == nullptr || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  const path undo_directory = variable;
  const std::string file_path = std::filesystem::read_symlink(get_descriptor_path(descriptor));
  // The anchor is synced through its mapping, and tests/support/power_loss.py edits it with the trace.
  if (file_path.find("/trace-anchor") != std::string::npos) return std::nullopt;
  for (const char* parent : {"data", "signers"}) {
    const path prefix = undo_directory.parent_path().parent_path() / parent / undo_directory.filename() / "";
    if (file_path.starts_with(prefix.string())) return undo_directory / std::to_string(status.st_ino);
  }
  return std::nullopt;
}

void save_undo_record(const path& directory, int descriptor, size_t size, off_t offset) {
  // The link follows the file through a rename, and prevents the reuse of its inode number.
  const path link_path = directory.string() + ".link";
  linkat(AT_FDCWD, get_descriptor_path(descriptor).c_str(), AT_FDCWD, link_path.c_str(), AT_SYMLINK_FOLLOW);
  std::filesystem::create_directory(directory);
  std::string content(size, '\0');
  std::ifstream(link_path).seekg(offset).read(content.data(), static_cast<std::streamsize>(size));
  std::string time = std::to_string(std::chrono::steady_clock::now().time_since_epoch().count());
  time.insert(0, 20 - time.size(), '0');
  std::ofstream(directory / (time + "-" + std::to_string(offset))) << content;
}

int sync_file(int system_call_number, int descriptor) {
  const std::optional<path> directory = find_record_directory(descriptor);
  std::vector<path> records;
  std::error_code error;
  if (directory) {
    for (const auto& entry : std::filesystem::directory_iterator(*directory, error)) records.push_back(entry);
    while (std::filesystem::exists(directory->parent_path().string() + ".hang"))
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  const int result = static_cast<int>(syscall(system_call_number, descriptor));
  if (result != 0) return result;
  // A kill in this loop must leave only the latest writes unsynced.
  std::ranges::sort(records);
  for (const path& record : records) std::filesystem::remove(record, error);
  return 0;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (const auto directory = find_record_directory(descriptor))
    save_undo_record(*directory, descriptor, size, offset);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
