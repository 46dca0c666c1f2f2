#include "tools/trace/commands.h"

#include "model/checked_trace_sink.h"

namespace lemark {
namespace {

void add_trace_acknowledge_command(CLI::App& parent) {
  auto directory = std::make_shared<std::filesystem::path>();
  CLI::App& command =
      *parent.add_subcommand("acknowledge", "Let a replica that halted at an illegal step start");
  command.add_option("directory", *directory, "The replica's trace directory, such as D/traces/r0")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.callback(
      [directory] { fmt::print("{}\nThe replica can start again.\n", acknowledge_halt(*directory)); });
}

}  // namespace

void register_trace_commands(CLI::App& app) {
  CLI::App& trace = get_command_group(app, "trace", "Check and read the replicas' traces");
  add_trace_validate_command(trace);
  add_trace_dump_command(trace);
  add_trace_acknowledge_command(trace);
  add_validator_commands(get_command_group(app, "validator", "Run or query the live validator"));
}

}  // namespace lemark
