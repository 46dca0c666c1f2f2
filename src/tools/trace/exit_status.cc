#include "tools/trace/exit_status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace lemark {
namespace {

constexpr int violation_exit_status = 1;
constexpr int unchecked_events_exit_status = 3;

}  // namespace

void add_verdict_options(CLI::App& command, VerdictOptions& options) {
  command.add_flag("--current-period", options.use_current_period,
                   "Take the exit status from the verdict on the events since the latest gap");
  command.add_flag("--allow-partial", options.allow_partial,
                   "Exit with 0 if the verdict is partial, as after a known power loss");
  command.footer(
      fmt::format("Exit status: 0 if the verdict is valid; {} after a violation or an error; {} if there is "
                  "no violation, "
                  "but events are lost, unconfirmed or awaited.",
                  violation_exit_status, unchecked_events_exit_status));
}

void require_accepted_verdict(const nlohmann::ordered_json& report, const VerdictOptions& options) {
  const auto& verdict = (options.use_current_period ? report.at("current_period") : report).at("verdict");
  if (verdict == "valid" || (verdict == "partial" && options.allow_partial)) return;
  throw CLI::RuntimeError(verdict == "invalid" ? violation_exit_status : unchecked_events_exit_status);
}

}  // namespace lemark
