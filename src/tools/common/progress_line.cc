#include "tools/common/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

namespace lemark {
namespace {

constexpr const char* erase_line_sequence = "\r\x1b[K";

}  // namespace

ProgressLine::ProgressLine()
    : is_terminal_(isatty(STDERR_FILENO) != 0), last_output_time_(std::chrono::steady_clock::now()) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) static_cast<void>(std::fputs(erase_line_sequence, stderr));
}

void ProgressLine::update_text(std::string_view text) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_output_time_ < std::chrono::milliseconds(is_terminal_ ? 200 : 1000)) return;
  last_output_time_ = now;
  fmt::print(stderr, "{}{}{}", is_terminal_ ? erase_line_sequence : "", text, is_terminal_ ? "" : "\n");
}

}  // namespace lemark
