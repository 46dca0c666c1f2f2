#pragma once

#include <chrono>
#include <string_view>

namespace lemark {

// Reports progress on standard error: one rewritten line on a terminal, and otherwise a line a second.
class ProgressLine {
 public:
  ProgressLine();
  // Erases the line from the terminal.
  ~ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;

  // Ignores calls that follow the last output too closely, so a short job prints nothing.
  void update_text(std::string_view text);

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point last_output_time_;
};

}  // namespace lemark
