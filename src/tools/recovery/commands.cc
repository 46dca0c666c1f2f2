#include "tools/recovery/commands.h"

#include "audit/snapshot_directory.h"
#include "audit/source_directories.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/text.h"
#include "governance/configuration_editor.h"
#include "ledger/configuration_state.h"
#include "presentation/formats.h"
#include "receipt/frozen_keys.h"
#include "recovery/salvage.h"
#include "tools/common/history_file.h"
#include "tools/common/offline_options.h"
#include "tools/common/output_option.h"
#include "tools/governance/configuration_actions.h"
#include "tools/governance/proposal_file.h"

namespace lemark {
namespace {

using Paths = std::vector<std::filesystem::path>;

void print_warning(const std::string& warning) { fmt::print(stderr, "Warning: {}\n", warning); }

struct RecoveryOptions {
  OfflineOptions offline;
  Paths sources;
  Paths replica_paths;
  Paths proposal_paths;
  std::filesystem::path data_directory;
  std::filesystem::path output_path;
  SalvageOptions salvage{.report_warning = print_warning};
  ConfigurationActions actions;
  std::string ledger_time;
  bool is_drill = false;
  bool allow_site_majority = false;
  bool use_json = false;
};

void print_earlier_entries(const UnarchivedHistory& history) {
  if (!history.fragments.empty()) {
    fmt::print("Also copied entries {} to {}, except the listed losses\n",
               history.fragments.front().range.first_index, history.fragments.back().range.last_index);
  }
  for (const IndexRange range : history.list_archived_ranges()) {
    fmt::print("Entries {} to {} stay in the archives: configure those on every new replica\n",
               range.first_index, range.last_index);
  }
}

void print_copy_summary(const SalvagedLedger& ledger, Timestamp resume_time) {
  if (ledger.base) {
    fmt::print("Copied the snapshot at {} from {}\n", format_transaction_id(ledger.source.start_id),
               ledger.base->directory.string());
  }
  const LogIndex first_index = ledger.get_first_copied_index();
  fmt::print("Copied entries {} to {} from {}\n", first_index, ledger.last_index,
             ledger.source.directory.string());
  if (ledger.base) print_earlier_entries(ledger.base->unarchived_history);
  fmt::print("Ledger time resumes at {} or later\n", format_timestamp(resume_time));
}

// Throws Error(invalid_argument) if `next`, which is ledger.proposal after the governance options, is unsafe.
void validate_recovery_actions(const SalvagedLedger& ledger, const Configuration& next) {
  const Configuration& derived = ledger.proposal.configuration;
  if (next.rules_version > max_rules_version) {
    throw_error(ErrorCode::invalid_argument,
                "the recovery needs rules_version {}, but this program implements up to {}",
                next.rules_version, max_rules_version);
  }
  for (const MemberRecord& member : next.members) {
    const MemberRecord* previous = derived.find_member(member.name);
    const bool was_active =
        previous != nullptr && !previous->is_suspended && previous->public_key == member.public_key;
    if (!member.is_suspended && !was_active && ledger.frozen_keys.contains(member.public_key))
      throw create_frozen_key_error(member);
  }
  // Execution keeps transfers expired only under the windows that the salvaged ledger has had.
  const uint64_t max_seconds = derived.duplicate_window_seconds;
  if (max_seconds < ledger.history.get_latest().duplicate_window_seconds &&
      next.duplicate_window_seconds > max_seconds) {
    throw_error(
        ErrorCode::invalid_argument,
        "--duplicate-window {} would revive the transfers that expired under the lost window of {} s; "
        "raise it with `lemark governance propose` after the recovery",
        next.duplicate_window_seconds, max_seconds);
  }
}

void run_prepare_command(const RecoveryOptions& options) {
  for (const std::filesystem::path& path : {options.data_directory, options.output_path}) {
    if (std::filesystem::exists(path))
      throw_error(ErrorCode::invalid_argument, "{} already exists", path.string());
  }
  const Timestamp resume_time =
      options.ledger_time.empty() ? get_current_timestamp() : parse_timestamp(options.ledger_time);
  const std::vector<ReplicaRecord> replicas = load_public_files(options.replica_paths).replicas;
  const Paths sources = expand_directories(options.sources);
  for (const std::filesystem::path& backup : options.salvage.snapshot_backups) {
    const std::filesystem::path catalog_path = locate_certified_catalog(backup);
    reject_dangling_link(catalog_path.parent_path());
    reject_dangling_link(catalog_path);
  }
  const ConfigurationHistory known_configurations = load_offline_configurations(options.offline);
  const SalvagedLedger ledger = select_ledger(known_configurations, sources, options.salvage);

  // The proposal is checked before the copy, which can be long.
  const Timestamp host_time = get_current_timestamp();
  Proposal proposal =
      propose_epoch(ledger, replicas, host_time, options.is_drill || known_configurations.is_drill());
  proposal.configuration = apply_actions(options.actions, std::move(proposal.configuration));
  if (proposal.configuration.replicas != replicas)
    throw_error(ErrorCode::invalid_argument, "only --replica can name the replicas of a recovery");
  validate_recovery_actions(ledger, proposal.configuration);
  make_proposal_file(ledger.history, {proposal});
  if (!options.allow_site_majority) reject_site_majority(proposal.configuration);

  copy_ledger(ledger, options.data_directory, resume_time, proposal);
  ProposalFile file = make_proposal_file(ledger.history, {proposal});
  file.losses = ledger.losses;
  file.recovery_time = std::max(host_time, resume_time);
  create_new_file(options.output_path, format_proposal_file(file), public_file_mode);
  if (!options.use_json) print_copy_summary(ledger, resume_time);
  print_proposal_file(file, options.use_json);
}

// The drill's programs need this genesis file, and production's refuse the drill's history.
void write_drill_genesis(Configuration genesis, const std::filesystem::path& history_path) {
  genesis.expects_drill = true;
  const std::filesystem::path genesis_path = history_path.parent_path() / "genesis.toml";
  if (exists(genesis_path)) {
    if (const Configuration existing = load_genesis(genesis_path);
        existing == genesis && existing.expects_drill)
      return;
  }
  if (exists(genesis_path) || exists(history_path)) {
    throw_error(
        ErrorCode::invalid_argument,
        "{} may belong to production; give --output of a drill a directory without genesis and history files",
        (exists(genesis_path) ? genesis_path : history_path).string());
  }
  create_new_file(genesis_path, format_genesis(genesis), public_file_mode);
}

void run_finish_command(const RecoveryOptions& options) {
  ProposalFile file =
      load_signed_proposal_files(load_genesis(options.offline.genesis_path), options.proposal_paths);
  const Checkpoint* resume = file.steps.front().proposal.find_resume_checkpoint();
  if (resume == nullptr)
    throw_error(ErrorCode::invalid_argument,
                "the proposal is not a recovery; use `lemark governance submit`");
  file.history.append_link(format_recovery_link(file.steps.front()), /*accepts_drill=*/true);
  if (file.history.is_drill()) write_drill_genesis(file.history.get_genesis(), options.output_path);
  save_history_file(file.history, options.output_path,
                    file.recovery_time != 0 ? std::optional(file.recovery_time) : std::nullopt);
  const uint64_t number = file.history.get_latest().number;
  if (options.use_json) {
    return print_json({{"configuration_number", number},
                       {"resume_checkpoint", format_transaction_id(resume->id)},
                       {"root", to_base64(resume->root)},
                       {"drill", file.history.is_drill()}});
  }
  if (file.history.is_drill()) {
    return fmt::print(
        "The DRILL resumes from checkpoint {}. Give {} and the genesis.toml beside it to its replicas and "
        "clients only.\n",
        format_transaction_id(resume->id), options.output_path.string());
  }
  fmt::print("Configuration {} resumes from checkpoint {}. Give {} to every replica, client and auditor.\n",
             number, format_transaction_id(resume->id), options.output_path.string());
}

}  // namespace

void register_recovery_commands(CLI::App& app) {
  auto options = std::make_shared<RecoveryOptions>();
  CLI::App& group = get_command_group(app, "recovery",
                                      "Resume the ledger after a majority of the replicas is lost for good");

  CLI::App& prepare =
      *group.add_subcommand("prepare", "Salvage the ledger, and write the proposal for governors to sign");
  prepare.add_option("--source", options->sources, "Every surviving data directory and archive directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  prepare.add_option("--replica", options->replica_paths, "The public files of the new replicas")->required();
  prepare.add_option("--data-directory", options->data_directory, "The new data directory to create")
      ->required();
  prepare.add_option("--output", options->output_path, "The proposal file to create")->required();
  prepare.add_flag("--allow-damage", options->salvage.allow_damage,
                   "Accept the loss of entries that no source has intact, and list it in the proposal");
  prepare.add_flag("--from-genesis", options->salvage.starts_at_genesis,
                   "Use no snapshot: verify and copy every entry, also the archived ones");
  prepare
      .add_option("--snapshot", options->salvage.snapshot_backups,
                  "Backups of a replica's snapshot, in case no disk has one")
      ->check(CLI::ExistingDirectory)
      ->excludes("--from-genesis");
  prepare
      .add_option("--ledger-time", options->ledger_time,
                  "A past time after the last old replica stopped, instead of this host's clock")
      ->type_name("TIME");
  prepare.add_flag("--allow-site-majority", options->allow_site_majority,
                   "Permit one site to have a majority of the voters");
  prepare
      .add_option(
          "--epoch", options->salvage.epoch_first_term,
          "The first term of the epoch to continue, if a wrong clock has misordered earlier recoveries")
      ->type_name("TERM");
  prepare.add_flag("--drill", options->is_drill,
                   "Rehearse: nothing of the new ledger is valid in production");
  add_action_options(prepare, options->actions);
  prepare.callback([options] { run_prepare_command(*options); });

  CLI::App& finish = *group.add_subcommand("finish", "Write the history that ends with the signed recovery");
  finish.add_option("files", options->proposal_paths, "The proposal file, or separately signed copies of it")
      ->required();
  add_output_option(finish, "--output", options->output_path, "The history file to write",
                    OutputKind::history)
      ->required();
  finish.callback([options] { run_finish_command(*options); });

  add_offline_options(prepare, options->offline);
  finish.add_option("--genesis", options->offline.genesis_path, "The ledger's genesis.toml")->required();
  for (CLI::App* command : {&prepare, &finish}) add_json_option(*command, options->use_json);
}

}  // namespace lemark
