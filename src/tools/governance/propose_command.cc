#include "common/file.h"
#include "tools/common/connect.h"
#include "tools/common/formats.h"
#include "tools/governance/commands.h"
#include "tools/governance/configuration_editor.h"
#include "tools/governance/currency_digits.h"
#include "tools/governance/governance_client.h"
#include "tools/governance/proposal_file.h"

namespace lemark {
namespace {

using Names = std::vector<std::string>;
using Paths = std::vector<std::filesystem::path>;

struct ProposeOptions {
  ConnectionOptions connection;
  std::filesystem::path output_path;
  Paths added_paths, learner_paths, rotated_paths;
  Names removed_replicas, promoted_replicas, demoted_replicas;
  Names removed_parties, suspended_members, resumed_members;
  Names added_currencies, debit_caps;
  std::optional<uint32_t> governor_threshold, rules_version;
  std::optional<uint64_t> duplicate_window_seconds;
  std::optional<std::string> reset_time;
  bool allow_site_majority = false;
  bool allow_nonstandard_digits = false;
  bool use_json = false;
};

void apply_replica_actions(const ProposeOptions& options, Configuration& target) {
  Configuration learners = load_public_files(options.learner_paths);
  for (ReplicaRecord& replica : learners.replicas) replica.is_voter = false;
  add_records(target, learners);
  for (const auto& name : options.promoted_replicas)
    get_replica_record(target, parse_replica_name(name)).is_voter = true;
  for (const auto& name : options.demoted_replicas)
    get_replica_record(target, parse_replica_name(name)).is_voter = false;
  for (const auto& name : options.removed_replicas) remove_replica(target, parse_replica_name(name));
}

Configuration apply_actions(const ProposeOptions& options, Configuration target) {
  Configuration additions = load_public_files(options.added_paths);
  for (const auto& text : options.added_currencies)
    additions.currencies.push_back(parse_currency_option(text));
  if (!options.allow_nonstandard_digits) reject_nonstandard_digits(additions.currencies);
  add_records(target, additions);
  apply_replica_actions(options, target);
  rotate_keys(target, load_public_files(options.rotated_paths));
  for (const auto& name : options.removed_parties) remove_party(target, name);
  for (const auto& name : options.suspended_members) get_member_record(target, name).is_suspended = true;
  for (const auto& name : options.resumed_members) get_member_record(target, name).is_suspended = false;
  for (const auto& text : options.debit_caps) set_debit_cap(target, text);
  target.governor_threshold = options.governor_threshold.value_or(target.governor_threshold);
  target.rules_version = options.rules_version.value_or(target.rules_version);
  target.duplicate_window_seconds =
      options.duplicate_window_seconds.value_or(target.duplicate_window_seconds);
  return target;
}

Proposal plan_time_reset(const Configuration& base, const Configuration& target, const std::string& time) {
  if (target != base) throw_error(ErrorCode::invalid_argument, "--reset-ledger-time must be the only action");
  Proposal proposal = start_proposal(base);
  proposal.recovery = TimeReset{parse_timestamp(time)};
  return proposal;
}

void run_propose_command(const ProposeOptions& options) {
  const auto client = connect_client(options.connection, "operator");
  const ConfigurationHistory history =
      GovernanceClient(*client, options.connection.get_timeout()).fetch_configurations();
  const Configuration& base = history.get_latest();
  const Configuration target = apply_actions(options, base);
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
  command.add_flag("--allow-nonstandard-digits", options->allow_nonstandard_digits,
                   "Accept a new currency whose minor digits differ from ISO 4217");
  command.add_option("--output", options->output_path, "The proposal file to create")->required();
  CLI::App& actions = *command.add_option_group("Actions", "Any number, in one proposal");
  actions.add_option("--add", options->added_paths,
                     "Public file of a new voting replica, member or other party");
  actions.add_option("--add-learner", options->learner_paths,
                     "Public file of a new replica that does not vote");
  actions.add_option("--promote-replica", options->promoted_replicas, "Learner that becomes a voter");
  actions.add_option("--demote-replica", options->demoted_replicas, "Voter that becomes a learner");
  actions.add_option("--remove-replica", options->removed_replicas, "Replica that leaves, such as r3");
  actions.add_option("--rotate-key", options->rotated_paths,
                     "Public file with the new key of a member or other party");
  actions.add_option("--remove-party", options->removed_parties,
                     "Governor, auditor, operator or validator that leaves");
  actions.add_option("--suspend-member", options->suspended_members,
                     "Member that can then neither pay nor be paid");
  actions.add_option("--resume-member", options->resumed_members,
                     "Suspended or frozen member that becomes active");
  actions.add_option("--debit-cap", options->debit_caps,
                     "[MEMBER:]CODE=AMOUNT, such as bank01:EUR=5000000.00");
  actions.add_option("--add-currency", options->added_currencies, "CODE:MINOR_DIGITS, such as CHF:2");
  actions.add_option("--governor-threshold", options->governor_threshold,
                     "How many governors must sign a change");
  actions.add_option("--rules-version", options->rules_version, "Execution rules to activate");
  actions.add_option("--duplicate-window", options->duplicate_window_seconds,
                     "Seconds for which a reference is retained");
  actions.add_option("--reset-ledger-time", options->reset_time,
                     "The time, in the near future, to which a ledger time that is far ahead moves back");
  command.add_flag("--allow-site-majority", options->allow_site_majority,
                   "Permit one site to have a majority of the voters");
  add_json_option(command, options->use_json);
  command.callback([options] { run_propose_command(*options); });
}

}  // namespace lemark
