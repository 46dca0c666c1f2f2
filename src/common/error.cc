#include "common/error.h"

#include <cstdio>
#include <cstdlib>

namespace lemark {

void abort_on_failed_check(std::string_view condition, std::string_view file, int line,
                           std::string_view message) {
  // Unlike fmt::print, fputs does not throw if standard error is full or closed.
  static_cast<void>(std::fputs(
      fmt::format("{}:{}: check failed: {}: {}\n", file, line, condition, message).c_str(), stderr));
  std::abort();
}

}  // namespace lemark
