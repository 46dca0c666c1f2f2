#include <spdlog/spdlog.h>
#include <unistd.h>

#include "crypto/key_file.h"
#include "io/file_system.h"
#include "presentation/formats.h"
#include "server/log_sink.h"
#include "server/process.h"
#include "tools/common/validator_address.h"
#include "tools/trace/commands.h"
#include "tools/trace/exit_status.h"
#include "trace_stream/validator_status.h"
#include "validator/live/validator_server.h"

namespace lemark {
namespace {

struct RunOptions {
  ValidatorServerOptions server;
  std::filesystem::path key_path;
  double checkpoint_seconds =
      std::chrono::duration<double>(LiveValidatorOptions{}.checkpoint_interval).count();
};

struct StatusOptions {
  ConnectionOptions connection;
  std::string validator_address;
  VerdictOptions verdict;
  bool use_json = false;
};

void run_validator(RunOptions options) {
  block_signals();
  spdlog::default_logger()->sinks() = {create_non_blocking_sink(STDOUT_FILENO)};
  silence_protobuf_errors();
  LiveValidatorOptions& validation = options.server.validation;
  validation.checkpoint_interval = to_duration(options.checkpoint_seconds);
  if (options.server.history_path.empty()) {
    options.server.history_path = get_default_history_path(options.server.genesis_path);
  }
  get_posix_file_system().create_directories(validation.state_directory);
  lock_directory(validation.state_directory);
  ValidatorServer server(options.server, load_unencrypted_key(options.key_path));
  spdlog::info("the validator listens on {}", options.server.listen_address);
  while (!wait_for_stop_signal(validation.poll_interval)) {
    server.update_membership();
    server.get_validator().advance_clock();
  }
  server.get_validator().stop_streams();
  server.get_validator().save_checkpoint();
  spdlog::info("stopped; {}", format_report(server.get_validator().get_status().report));
}

void add_run_command(CLI::App& parent) {
  auto options = std::make_shared<RunOptions>();
  ValidatorServerOptions& server = options->server;
  CLI::App& command =
      *parent.add_subcommand("run", "Check the traces that the replicas stream, until SIGTERM");
  command.add_option("--genesis", server.genesis_path, "The ledger's genesis.toml")->required();
  command.add_option("--history", server.history_path,
                     "Later configurations, for their replicas' keys (default: history.txt beside genesis)");
  command.add_option("--key", options->key_path, "The validator's private key")->required();
  command.add_option("--state-directory", server.validation.state_directory, "Where the checkpoint is kept")
      ->required();
  command.add_option("--listen", server.listen_address, "host:port for replicas and status requests")
      ->required();
  command.add_option("--metrics-listen", server.metrics_listen_address, "host:port for /metrics and /health");
  command.add_flag("--accept-pruned", server.validation.accepts_pruned_traces,
                   "Without a checkpoint, check each pruned trace from its next restart on");
  add_bounded_option(command, "--checkpoint-interval", options->checkpoint_seconds, 0.01, 86400.0,
                     "Seconds between checkpoints");
  command.callback([options] { run_validator(*options); });
}

void print_status(const StatusOptions& options) {
  const std::string address = find_validator_address(options.connection, options.validator_address);
  if (address.empty()) throw_error(ErrorCode::invalid_argument, "--validator is required with --config");
  const ValidatorStatus status = fetch_validator_status(
      address, load_configurations(options.connection).get_latest(),
      load_identity(options.connection, "operator").key, options.connection.get_timeout());
  if (options.use_json) {
    print_json(status.report);
  } else {
    fmt::print("{}", status.report_text);
  }
  require_accepted_verdict(status.report, options.verdict);
}

void add_status_command(CLI::App& parent) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      *parent.add_subcommand("status", "Print the live verdict on everything recorded so far");
  add_connection_options(command, options->connection);
  add_validator_option(command, options->validator_address);
  add_json_option(command, options->use_json);
  add_verdict_options(command, options->verdict);
  command.callback([options] { print_status(*options); });
}

}  // namespace

void add_validator_commands(CLI::App& parent) {
  add_run_command(parent);
  add_status_command(parent);
}

}  // namespace lemark
