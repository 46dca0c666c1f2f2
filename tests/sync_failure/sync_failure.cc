// A library for LD_PRELOAD. While the file $LEMARK_FAILING_DIRECTORY.fail exists, fdatasync of a file below
// $LEMARK_FAILING_DIRECTORY fails with EIO. If the file $LEMARK_FAILING_DIRECTORY.fail_msync exists, one
// msync removes it and fails with EIO. While $LEMARK_FAILING_DIRECTORY.hang exists, that fdatasync blocks.
// While $LEMARK_FAILING_DIRECTORY.no_space exists, that fdatasync fails with ENOSPC, and makes it non-empty.
// While $LEMARK_FAILING_DIRECTORY.hang_msync exists, msync blocks, and makes that file non-empty.
// While $LEMARK_FAILING_DIRECTORY.writes exists, each pwrite below the directory appends a line to it.
// While $LEMARK_FAILING_DIRECTORY.fail_directory exists, fsync of the directory itself fails with EIO.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

namespace {

bool is_marked(int descriptor, const char* marker_suffix) {
  const char* variable = std::getenv("LEMARK_FAILING_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  if (variable == nullptr) return false;
  const std::string directory = variable;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  return path.string().starts_with(directory + "/") && std::filesystem::exists(directory + marker_suffix);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  while (is_marked(descriptor, ".hang")) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (is_marked(descriptor, ".no_space")) {
    const std::string directory = std::getenv("LEMARK_FAILING_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
    if (truncate((directory + ".no_space").c_str(), 1) == 0) {
      errno = ENOSPC;
      return -1;
    }
  }
  if (!is_marked(descriptor, ".fail")) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int msync(void* address, size_t size, int flags) {
  const char* directory = std::getenv("LEMARK_FAILING_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  while (directory != nullptr && truncate((std::string(directory) + ".hang_msync").c_str(), 1) == 0)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (directory == nullptr || !std::filesystem::remove(std::string(directory) + ".fail_msync"))
    return static_cast<int>(syscall(SYS_msync, address, size, flags));
  errno = EIO;
  return -1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (is_marked(descriptor, ".writes")) {
    const std::string directory = std::getenv("LEMARK_FAILING_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
    std::ofstream(directory + ".writes", std::ios::app)
        << std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).filename().string()
        << ' ' << offset << ' ' << size << '\n';
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  const char* directory = std::getenv("LEMARK_FAILING_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  if (directory == nullptr || !std::filesystem::exists(std::string(directory) + ".fail_directory") ||
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)) != directory)
    return static_cast<int>(syscall(SYS_fsync, descriptor));
  errno = EIO;
  return -1;
}
