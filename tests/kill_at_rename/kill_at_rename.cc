// A library for LD_PRELOAD. The process gets SIGKILL instead of renaming a file to a path that ends with
// $LEMARK_FATAL_RENAME_SUFFIX.

#include <fcntl.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int rename(const char* source, const char* target) {
  const char* suffix = std::getenv("LEMARK_FATAL_RENAME_SUFFIX");  // NOLINT(concurrency-mt-unsafe)
  if (suffix != nullptr && std::string_view(target).ends_with(suffix)) return std::raise(SIGKILL);
  return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
