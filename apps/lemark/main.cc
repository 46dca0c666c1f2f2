#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sysexits.h>

#include <CLI/CLI.hpp>
#include <exception>

#include "common/file.h"
#include "common/standard_output.h"
#include "crypto/refused_pins.h"
#include "tools/audit/commands.h"
#include "tools/bench/commands.h"
#include "tools/cluster/commands.h"
#include "tools/evidence/commands.h"
#include "tools/gateway/commands.h"
#include "tools/governance/commands.h"
#include "tools/operations/commands.h"
#include "tools/recovery/commands.h"
#include "tools/statement/commands.h"
#include "tools/submit/commands.h"
#include "tools/trace/commands.h"
#include "tools/transfer/commands.h"
#include "tools/watch/commands.h"

namespace {

// CLI11 reports a mistyped subcommand as a missing one, and does not list the choices.
std::string format_failure(const CLI::App* command, const CLI::Error& error) {
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(command, error);
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) names.push_back(subcommand->get_name());
  const std::vector<std::string> arguments = command->remaining();
  return fmt::format("{}; expected one of: {}\nRun with --help for more information.\n",
                     arguments.empty() ? "a subcommand is required"
                                       : fmt::format("unknown subcommand '{}'", arguments.front()),
                     fmt::join(names, ", "));
}

// CLI11 reads an integer with a leading zero as octal, and a negative one as a large unsigned one.
std::string normalize_integer(const std::string& value, bool is_unsigned) {
  const size_t offset = std::min(value.find_first_not_of(" \t+-"), value.size());
  if (is_unsigned && value.find('-') < offset) throw CLI::ValidationError("the value is negative");
  size_t zero_count = 0;
  while (value[offset + zero_count] == '0' && absl::ascii_isdigit(value[offset + zero_count + 1]))
    ++zero_count;
  return std::string(value).erase(offset, zero_count);
}

// Commands treat an empty value as an absent option, so an unset shell variable would skip a check
// (--payload-file) or widen a command (--replica).
// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the subcommands.
void reject_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->check([](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) reject_empty_values(*subcommand);
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the subcommands.
void normalize_integer_options(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const bool is_unsigned = option->get_type_name().starts_with("UINT");
    if (is_unsigned || option->get_type_name().starts_with("INT"))
      option->transform([=](const std::string& value) { return normalize_integer(value, is_unsigned); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) normalize_integer_options(*subcommand);
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Lemark: a replicated, tamper-evident settlement ledger", "lemark");
  app.set_version_flag("--version", LEMARK_VERSION);
  app.require_subcommand(1);
  app.failure_message(format_failure);
  lemark::register_cluster_commands(app);
  lemark::register_transfer_commands(app);
  lemark::register_governance_commands(app);
  lemark::register_recovery_commands(app);
  lemark::register_operations_commands(app);
  lemark::register_trace_commands(app);
  lemark::register_audit_commands(app);
  lemark::register_bench_commands(app);
  lemark::register_submit_commands(app);
  lemark::register_gateway_commands(app);
  lemark::register_watch_commands(app);
  lemark::register_statement_commands(app);
  lemark::register_evidence_commands(app);
  reject_empty_values(app);
  normalize_integer_options(app);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    // A command that has printed its report throws CLI::RuntimeError to exit with a status alone.
    return app.exit(error);
  }
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  lemark::set_private_umask();
  try {
    return lemark::finish_standard_output("lemark", run_command(argument_count, arguments));
  } catch (const std::exception& error) {
    fmt::print(stderr, "lemark: error: {}\n", error.what());
    // The systemd units do not restart after EX_NOPERM, since each start would send the refused PIN again.
    return lemark::has_refused_pin() ? EX_NOPERM : 1;
  }
}
