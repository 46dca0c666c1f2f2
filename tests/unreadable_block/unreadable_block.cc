// A library for LD_PRELOAD. The file $LEMARK_UNREADABLE_BLOCK holds an inode number and a file offset. A
// pread that covers that offset fails with EIO, until the file is removed or truncated before it. Each
// failure appends a line to the file.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <optional>

namespace {

const char* get_marker_path() {
  const char* path = std::getenv("LEMARK_UNREADABLE_BLOCK");  // NOLINT(concurrency-mt-unsafe)
  return path != nullptr ? path : "";
}

std::optional<off_t> find_unreadable_offset(int descriptor) {
  ino_t inode = 0;
  off_t offset = 0;
  struct stat status {};
  std::ifstream marker(get_marker_path());
  if (!(marker >> inode >> offset) || fstat(descriptor, &status) != 0 || status.st_ino != inode)
    return std::nullopt;
  return offset;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* output, size_t size, off_t offset) {
  const auto unreadable_offset = find_unreadable_offset(descriptor);
  if (!unreadable_offset || *unreadable_offset < offset ||
      *unreadable_offset - offset >= static_cast<off_t>(size))
    return syscall(SYS_pread64, descriptor, output, size, offset);
  std::fstream(get_marker_path(), std::ios::in | std::ios::out | std::ios::ate) << "\nfailed";
  errno = EIO;
  return -1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int ftruncate(int descriptor, off_t size) {
  if (find_unreadable_offset(descriptor).value_or(-1) >= size) unlink(get_marker_path());
  return static_cast<int>(syscall(SYS_ftruncate, descriptor, size));
}
