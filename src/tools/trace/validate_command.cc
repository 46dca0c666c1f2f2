#include "common/file.h"
#include "presentation/formats.h"
#include "tools/common/output_option.h"
#include "tools/common/progress_line.h"
#include "tools/trace/commands.h"
#include "tools/trace/diagram.h"
#include "tools/trace/exit_status.h"
#include "validator/directory_validation.h"
#include "validator/fetched_history.h"

namespace lemark {
namespace {

struct ValidateOptions {
  std::filesystem::path directory;
  std::filesystem::path genesis_path;
  std::filesystem::path history_path;
  std::filesystem::path signers_directory;
  std::filesystem::path diagram_path;
  std::vector<std::string> lost_replica_names;
  bool accepts_pruned_traces = false;
  VerdictOptions verdict;
  bool use_json = false;
};

TrustedKeys load_trusted_keys(const ValidateOptions& options) {
  std::filesystem::path genesis_path = options.genesis_path;
  if (genesis_path.empty()) {
    genesis_path = canonical(options.directory).parent_path() / "genesis.toml";
    if (!exists(genesis_path) && options.history_path.empty()) return {};
  }
  const Configuration genesis = load_genesis(genesis_path);
  const ConfigurationHistory configured = load_optional_history(
      genesis, options.history_path.empty() ? get_default_history_path(genesis_path) : options.history_path);
  const ConfigurationHistory fetched = load_fetched_history(genesis, options.directory / "validator");
  return collect_trusted_keys(extends_history(fetched, configured) ? fetched : configured);
}

DirectoryValidation validate_with_progress(const ValidateOptions& options) {
  ProgressLine progress;
  DirectoryValidationOptions validation{
      .directory = options.directory,
      .signers_directory = options.signers_directory.empty()
                               ? canonical(options.directory).parent_path() / "signers"
                               : options.signers_directory,
      .trusted_keys = load_trusted_keys(options),
      .accepts_pruned_traces = options.accepts_pruned_traces,
      .report_progress = [&](uint64_t event_count) {
        progress.update_text(fmt::format("{} events", event_count));
      }};
  for (const std::string& name : options.lost_replica_names) {
    validation.lost_replicas |= to_replica_set(parse_replica_name(name));
  }
  DirectoryValidation result = validate_trace_directory(validation);
  for (ReplicaVerdict& verdict : result.report.replicas) {
    if (validation.trusted_keys.replica_keys.contains(verdict.replica)) continue;
    // Anyone can have written a trace whose key is not pinned.
    verdict.is_complete = false;
    verdict.is_in_gap = true;
    result.is_authenticated = false;
  }
  return result;
}

void run_validate_command(const ValidateOptions& options) {
  // A diagram of an earlier run would pass for the result of this one.
  if (is_regular_file(options.diagram_path)) std::filesystem::remove(options.diagram_path);
  const auto start_time = std::chrono::steady_clock::now();
  const DirectoryValidation result = validate_with_progress(options);
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  const ValidationReport& report = result.report;
  const auto events_per_second =
      std::llround(static_cast<double>(report.event_count - result.checkpoint_event_count) / seconds);
  if (options.use_json) {
    Json json = describe_report(report);
    json.update({{"events_per_second", events_per_second},
                 {"checkpoint_event_count", result.checkpoint_event_count},
                 {"unsealed_event_count", result.unsealed_event_count},
                 {"authenticated", result.is_authenticated}});
    print_json(json);
  } else {
    fmt::print("{}Checked {} events/s", format_report(report), events_per_second);
    if (result.checkpoint_event_count > 0) {
      fmt::print(", after a validator checkpoint of {} events", result.checkpoint_event_count);
    }
    fmt::print(".\n{}", result.is_authenticated
                            ? ""
                            : "Not every trace's key is pinned: see --genesis and --history.\n");
    for (const Violation& violation : report.violations) {
      if (violation.charged_replica == violation.replica) continue;
      fmt::print(
          "If the machine of r{0} lost power or its disk and r{0} has not restarted, add --lost r{0}.\n",
          violation.charged_replica);
    }
  }
  if (!options.diagram_path.empty() && !report.violations.empty()) {
    replace_file(options.diagram_path, format_diagram(report.violations));
  }
  require_accepted_verdict(describe_report(report), options.verdict);
}

}  // namespace

void add_trace_validate_command(CLI::App& parent) {
  auto options = std::make_shared<ValidateOptions>();
  CLI::App& command =
      *parent.add_subcommand("validate", "Check every recorded step against the specification");
  command
      .add_option("directory", options->directory, "Holds one trace directory per replica, such as D/traces")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--genesis", options->genesis_path,
                     "Pins the keys that sign the traces (default: genesis.toml beside the directory)");
  command
      .add_option("--history", options->history_path,
                  "Later configurations (default: history.txt beside genesis)")
      ->check(CLI::ExistingFile);
  command
      .add_option("--signers", options->signers_directory,
                  "Holds rN/trace-anchor, which confirms the end of each trace (default: signers beside the "
                  "directory)")
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--lost", options->lost_replica_names,
                  "Replicas that lost power or their disk and have not restarted, such as r0,r3")
      ->delimiter(',');
  command.add_flag("--accept-pruned", options->accepts_pruned_traces,
                   "Without a checkpoint, check each pruned trace from its next restart on");
  add_output_option(command, "--diagram", options->diagram_path,
                    "HTML file to draw the steps before a violation to");
  add_json_option(command, options->use_json);
  add_verdict_options(command, options->verdict);
  command.callback([options] {
    try {
      run_validate_command(*options);
    } catch (const Error& error) {
      if (options->use_json) print_json({{"valid", false}, {"error", error.what()}});
      throw;
    }
  });
}

}  // namespace lemark
