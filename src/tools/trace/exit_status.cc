#include "tools/trace/exit_status.h"

#include <fmt/format.h>

namespace lemark {
namespace {

constexpr int violation_exit_status = 1;
constexpr int unchecked_events_exit_status = 3;

}  // namespace

void add_allow_partial_option(CLI::App& command, bool& allow_partial) {
  command.add_flag("--allow-partial", allow_partial,
                   "Exit with 0 if the verdict is partial, as after a known power loss");
  command.footer(
      fmt::format("Exit status: 0 if the verdict is valid; {} after a violation or an error; {} if there is "
                  "no violation, "
                  "but events are lost, unconfirmed or awaited.",
                  violation_exit_status, unchecked_events_exit_status));
}

void require_accepted_verdict(std::string_view verdict, bool allow_partial) {
  if (verdict == "valid" || (verdict == "partial" && allow_partial)) return;
  throw CLI::RuntimeError(verdict == "invalid" ? violation_exit_status : unchecked_events_exit_status);
}

}  // namespace lemark
