#include "common/file.h"
#include "governance/configuration_editor.h"
#include "presentation/formats.h"
#include "tools/common/connect.h"
#include "tools/governance/commands.h"
#include "tools/governance/configuration_actions.h"
#include "tools/governance/governance_client.h"
#include "tools/governance/proposal_file.h"

namespace lemark {
namespace {

struct ProposeOptions {
  ConnectionOptions connection;
  std::filesystem::path output_path;
  ConfigurationActions actions;
  std::optional<std::string> reset_time;
  bool allow_site_majority = false;
  bool use_json = false;
};

Proposal plan_time_reset(const Configuration& base, const Configuration& target, const std::string& time) {
  if (target != base) throw_error(ErrorCode::invalid_argument, "--reset-ledger-time must be the only action");
  Proposal proposal = start_proposal(base);
  const Timestamp reset_time = parse_timestamp(time);
  // Statements treat every later time of an earlier entry as wrong.
  if (reset_time + Duration(std::chrono::days(1)).count() < get_current_timestamp())
    throw_error(ErrorCode::invalid_argument, "--reset-ledger-time {} is over a day before this host's clock",
                time);
  proposal.recovery = TimeReset{reset_time};
  return proposal;
}

void run_propose_command(const ProposeOptions& options) {
  const auto client = connect_client(options.connection, "operator");
  const ConfigurationHistory history =
      GovernanceClient(*client, options.connection.get_timeout()).fetch_configurations();
  const Configuration& base = history.get_latest();
  const Configuration target = apply_actions(options.actions, base);
  if (target == base && !options.reset_time)
    throw_error(ErrorCode::invalid_argument, "the proposal changes nothing in configuration {}", base.number);
  validate_configuration(target);
  if (target.get_voters() != base.get_voters() && !options.allow_site_majority) reject_site_majority(target);
  const ProposalFile file = make_proposal_file(
      history, options.reset_time ? std::vector{plan_time_reset(base, target, *options.reset_time)}
                                  : plan_proposals(base, target));
  create_new_file(options.output_path, format_proposal_file(file), public_file_mode);
  print_proposal_file(file, options.use_json);
}

}  // namespace

void add_propose_command(CLI::App& parent) {
  auto options = std::make_shared<ProposeOptions>();
  CLI::App& command = *parent.add_subcommand("propose", "Write a proposal file for governors to sign");
  add_connection_options(command, options->connection);
  command.add_option("--output", options->output_path, "The proposal file to create")->required();
  CLI::App& actions = add_action_options(command, options->actions);
  actions.add_option("--reset-ledger-time", options->reset_time,
                     "Undo a jump of ledger time, so that transfers created from this time on settle");
  command.add_flag("--allow-site-majority", options->allow_site_majority,
                   "Permit one site to have a majority of the voters");
  add_json_option(command, options->use_json);
  command.callback([options] { run_propose_command(*options); });
}

}  // namespace lemark
