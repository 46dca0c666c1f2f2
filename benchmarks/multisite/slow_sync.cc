// A library for LD_PRELOAD. While the file $LEMARK_SLOW_SYNC_FILE exists, each sync takes 40 to 300 ms
// longer.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <random>
#include <thread>

namespace {

int run_delayed_sync(int call_number, int descriptor) {
  const char* path = std::getenv("LEMARK_SLOW_SYNC_FILE");  // NOLINT(concurrency-mt-unsafe)
  if (path != nullptr && access(path, F_OK) == 0) {
    std::random_device device;
    std::this_thread::sleep_for(std::chrono::milliseconds(std::uniform_int_distribution(40, 300)(device)));
  }
  return static_cast<int>(syscall(call_number, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) { return run_delayed_sync(SYS_fdatasync, descriptor); }
extern "C" int fsync(int descriptor) { return run_delayed_sync(SYS_fsync, descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
