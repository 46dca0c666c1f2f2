#include "common/file.h"
#include "receipt/frozen_keys.h"
#include "tools/common/connect.h"
#include "tools/common/history_file.h"
#include "tools/common/output_option.h"
#include "tools/governance/commands.h"
#include "tools/governance/configuration_report.h"
#include "tools/governance/governance_client.h"
#include "tools/governance/proposal_file.h"

namespace lemark {
namespace {

constexpr int max_freeze_attempt_count = 5;

struct CommandOptions {
  ConnectionOptions connection;
  std::vector<std::filesystem::path> proposal_paths;
  std::filesystem::path output_path;
  bool is_dry_run = false;
  bool use_json = false;
};

// Adds a subcommand with the connection options and --json. Returns it for further options.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::shared_ptr<CommandOptions>& options,
                      void (*run_command)(const CommandOptions&)) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_connection_options(command, options->connection);
  add_json_option(command, options->use_json);
  return *command.callback([options, run_command] { run_command(*options); });
}

ConfigurationHistory fetch_configurations(const ConnectionOptions& connection) {
  return GovernanceClient(*connect_client(connection, "operator"), connection.get_timeout())
      .fetch_configurations();
}

// The change has executed, so a failure here is none of the command. Returns whether the file was written.
bool try_save_history(const ConfigurationHistory& history, const std::filesystem::path& path) {
  const std::string failure = describe_failure([&] { save_history_file(history, path); });
  if (!failure.empty()) {
    fmt::print(stderr,
               "Warning: configuration {} is in force, but its history is not saved: {}. Run `lemark history "
               "export`.\n",
               history.get_latest().number, failure);
  }
  return failure.empty();
}

void report_history(const ConfigurationHistory& history, const std::filesystem::path& path, bool is_saved,
                    bool use_json) {
  const Configuration& latest = history.get_latest();
  if (!use_json) {
    return fmt::print("The ledger is at configuration {}.{}\n", latest.number,
                      is_saved ? fmt::format(" Its history is in {}.", path.string()) : "");
  }
  print_json({{"configuration_number", latest.number},
              {"digest", to_hex(compute_configuration_digest(latest))},
              {"history_path", is_saved ? Json(path.string()) : Json()}});
}

void run_sign_command(const CommandOptions& options) {
  const std::filesystem::path& path = options.proposal_paths.front();
  ProposalFile file = load_proposal_file(load_configurations(options.connection).get_genesis(), path);
  if (!options.is_dry_run) {
    if (options.connection.config_path.empty() && options.connection.party.empty()) {
      throw_error(ErrorCode::invalid_argument, "with --directory, name the signing governor with --as");
    }
    const Identity governor = load_identity(options.connection, "");
    sign_proposal_file(file, governor.name, governor.key);
    replace_file(path, format_proposal_file(file), public_file_mode);
  }
  print_proposal_file(file, options.use_json);
}

void run_submit_command(const CommandOptions& options) {
  const auto client = connect_client(options.connection, "operator");
  const ProposalFile file = load_signed_proposal_files(
      client->get_context().get_configurations()->get_genesis(), options.proposal_paths);
  const std::filesystem::path history_path = get_history_path(options.connection);
  GovernanceClient governance(*client, options.connection.get_timeout());
  bool is_saved = false;
  for (const SignedProposal& step : file.steps) {
    governance.submit_proposal(step,
                               [](std::string_view reason) { fmt::print(stderr, "Waiting: {}\n", reason); });
    // A new replica needs the link that adds it before the next step can finish.
    is_saved = try_save_history(*client->get_context().get_configurations(), history_path);
  }
  report_history(*client->get_context().get_configurations(), history_path, is_saved, options.use_json);
}

void run_freeze_command(const CommandOptions& options) {
  if (options.connection.config_path.empty() && options.connection.party.empty()) {
    throw_error(ErrorCode::invalid_argument, "with --directory, name the member with --as");
  }
  const Identity member = load_identity(options.connection, "");
  const auto client = connect_client(options.connection, "");
  GovernanceClient governance(*client, options.connection.get_timeout());
  std::optional<uint64_t> submitted_base;
  // Another change can take the next configuration number first.
  for (int attempt_count = 1;; ++attempt_count) {
    const ConfigurationHistory history = governance.fetch_configurations();
    const Configuration& base = history.get_latest();
    SignedProposal freeze{make_freeze_proposal(base, member.name), {}};
    const MemberRecord& record = *base.find_member(member.name);
    // The freeze of a suspended member commits without a new configuration.
    if (record.is_suspended && (submitted_base == base.number || is_key_frozen(history, record.public_key))) {
      const std::filesystem::path path = get_history_path(options.connection);
      return report_history(history, path, try_save_history(history, path), options.use_json);
    }
    add_signature(freeze, member.name, member.key);
    try {
      governance.submit_proposal(freeze);
      submitted_base = base.number;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::invalid_argument || attempt_count >= max_freeze_attempt_count) throw;
    }
  }
}

void run_show_command(const CommandOptions& options) {
  print_configuration(fetch_configurations(options.connection).get_latest(), options.use_json);
}

void run_export_command(const CommandOptions& options) {
  const ConfigurationHistory history = fetch_configurations(options.connection);
  save_history_file(history, options.output_path);
  report_history(history, options.output_path, /*is_saved=*/true, options.use_json);
}

}  // namespace

void add_sign_command(CLI::App& parent) {
  auto options = std::make_shared<CommandOptions>();
  CLI::App& command = add_command(parent, "sign", "Add a governor's signature to a proposal file, offline",
                                  options, run_sign_command);
  command.add_option("file", options->proposal_paths, "The proposal file")->required()->expected(1);
  command.add_flag("--dry-run", options->is_dry_run, "Only print what the proposal changes");
}

void add_submit_proposal_command(CLI::App& parent) {
  auto options = std::make_shared<CommandOptions>();
  CLI::App& command = add_command(parent, "submit", "Execute a signed proposal, and update the history file",
                                  options, run_submit_command);
  command
      .add_option("files", options->proposal_paths, "The proposal file, or separately signed copies of it")
      ->required();
  command.footer(
      "After a timeout, run the command again: it continues with the first step that is not committed.");
}

void add_freeze_command(CLI::App& parent) {
  add_command(parent, "freeze", "Suspend a member at once, with its own key; only governors can undo this",
              std::make_shared<CommandOptions>(), run_freeze_command);
}

void add_configuration_show_command(CLI::App& parent) {
  add_command(parent, "show", "Print the current configuration", std::make_shared<CommandOptions>(),
              run_show_command);
}

void add_history_export_command(CLI::App& parent) {
  auto options = std::make_shared<CommandOptions>();
  CLI::App& command =
      add_command(parent, "export", "Write the configuration history, for `receipt verify --history`",
                  options, run_export_command);
  add_output_option(command, "--output", options->output_path, "The file to write", OutputKind::history)
      ->required();
}

}  // namespace lemark
