// A library for LD_PRELOAD. While the symbolic link $LEMARK_HUNG_LINK exists, pread blocks on every file
// whose path starts with the link's target.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

namespace {

bool is_hung(int descriptor) {
  const char* link_path = std::getenv("LEMARK_HUNG_LINK");  // NOLINT(concurrency-mt-unsafe)
  std::error_code error;
  const std::string prefix = std::filesystem::read_symlink(link_path != nullptr ? link_path : "", error);
  return !error && std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error)
                       .string()
                       .starts_with(prefix + "/");
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* output, size_t size, off_t offset) {
  while (is_hung(descriptor)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return syscall(SYS_pread64, descriptor, output, size, offset);
}
