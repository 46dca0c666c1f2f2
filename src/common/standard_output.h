#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cstdio>
#include <string_view>
#include <system_error>

namespace lemark {

// Flushes standard output, and returns the status for main. That is not 0 if any output was lost.
inline int finish_standard_output(std::string_view program_name, int exit_status) {
  const bool is_flushed = std::fflush(stdout) == 0;
  if (is_flushed && std::ferror(stdout) == 0) return exit_status;
  const std::string message =
      fmt::format("{}: error: the command has run, but cannot write to standard output: {}\n", program_name,
                  is_flushed ? "an earlier write failed" : std::generic_category().message(errno));
  static_cast<void>(std::fputs(message.c_str(), stderr));
  return exit_status != 0 ? exit_status : 1;
}

}  // namespace lemark
