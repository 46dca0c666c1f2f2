#include "common/error.h"

#include <cstdio>
#include <cstdlib>

namespace lemark {

void abort_on_failed_check(std::string_view condition, std::string_view file, int line,
                           std::string_view message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace lemark
