#include "tools/audit/commands.h"

#include "audit/audit_scope.h"
#include "audit/derived_files.h"
#include "audit/discarded_entries.h"
#include "audit/lost_transfers.h"
#include "audit/record_source.h"
#include "audit/source_directories.h"
#include "crypto/pkcs11_uri.h"
#include "presentation/formats.h"
#include "receipt/revoked_governors.h"
#include "tools/common/offline_options.h"
#include "tools/common/progress_line.h"

namespace lemark {
namespace {

using Paths = std::vector<std::filesystem::path>;

struct AuditOptions {
  OfflineOptions offline;
  ScopeOptions scope;
  Paths directories;
  Paths archives;
  Paths receipt_paths;
  bool use_json = false;
};

std::string format_progress(uint64_t audited_bytes, uint64_t total_bytes) {
  constexpr size_t bar_width = 30;
  const double fraction =
      std::min(1.0, static_cast<double>(audited_bytes) / static_cast<double>(total_bytes));
  return fmt::format("[{:<{}}] {:3.0f}%  {} MB audited",
                     std::string(static_cast<size_t>(fraction * bar_width), '#'), bar_width, fraction * 100,
                     audited_bytes / 1'000'000);
}

// The directory may be an old copy, or on a branch that ended before the start.
void check_continuation(AuditedLedger& ledger) {
  if (ledger.start_index == 0 || ledger.checkpoints.size() > 1) return;
  ledger.problems.push_back({fmt::format("no checkpoint continues entry {}, at which the audit starts",
                                         format_transaction_id(ledger.get_last_checkpoint().id)),
                             ledger.start_index + 1});
}

// The archives that are not among `directories`.
Paths list_further_archives(const Paths& archives, Paths directories) {
  const auto directory_count = std::ssize(directories);
  for (const std::filesystem::path& archive : archives) {
    const auto is_same = [&](const std::filesystem::path& other) { return equivalent(archive, other); };
    if (std::ranges::none_of(directories, is_same)) directories.push_back(archive);
  }
  return {directories.begin() + directory_count, directories.end()};
}

struct AuditedSources {
  std::vector<AuditedLedger> directories;
  // Those of --archive. They may start later or end earlier than the directories.
  std::vector<AuditedLedger> archives;
  Paths supplying_directories;  // Every directory that --archive stands for.
  Paths empty_archives;
  ConfigurationHistory current_history;  // That of --history, or of a later epoch that the sources prove.
};

AuditedSources audit_sources(WorkerPool& pool, const AuditOptions& options, const LedgerRanges& ranges,
                             const ConfigurationHistory& history) {
  const Paths directories = expand_directories(options.directories);
  AuditedSources sources;
  Paths& suppliers = sources.supplying_directories;
  for (const std::filesystem::path& argument : options.archives) {
    const Paths found = find_source_directories(argument);
    suppliers.insert(suppliers.end(), found.begin(), found.end());
    if (found.empty()) sources.empty_archives.push_back(argument);
  }
  const Paths archives = list_further_archives(suppliers, directories);
  const size_t task_count = (std::thread::hardware_concurrency() + 3) / 4;
  // In the queue of `pool`, these long tasks would stall the replay.
  WorkerPool derived_file_pool(task_count);
  WorkerPool range_pool(std::max(directories.size() + archives.size(), task_count));
  std::atomic<uint64_t> audited_bytes = 0;
  Paths surveyed_directories = suppliers;
  std::ranges::copy(directories, std::back_inserter(surveyed_directories));
  const auto survey = std::make_shared<SourceSurvey>(history);
  // The links before the start are not read, so those of its snapshot come first.
  if (ranges.start) survey->get_tree().add_history(ranges.start->get_configurations());
  survey->add_sources(surveyed_directories, ranges.get_indexes().first_index);
  const Epoch& current = survey->find_current_epoch();
  reject_revoked_governors(current.history, history);
  sources.current_history = current.history;
  const AuditContext directory_context{
      history.get_genesis(), suppliers, pool, audited_bytes, {survey, current}};
  // A lagging replica can upload a segment before its predecessor, which only the disks then have.
  AuditContext archive_context = directory_context;
  std::ranges::copy(directories, std::back_inserter(archive_context.archives));
  uint64_t total_bytes = 1;
  std::vector<std::future<AuditedLedger>> audits;
  const auto start_audit = [&](const std::filesystem::path& directory, bool is_further_archive) {
    total_bytes +=
        estimate_frame_bytes({directory, suppliers, {}, ranges.start ? ranges.start->id.last_id : EntryId{}},
                             ranges.get_indexes().last_index);
    audits.push_back(std::async(std::launch::async, [&, directory, is_further_archive] {
      const AuditContext& context = exists(directory / "log") ? directory_context : archive_context;
      DerivedFileAudit derived_files(derived_file_pool, task_count, directory, ranges.get_indexes());
      AuditedLedger ledger = replay_ranges(context, range_pool, directory, ranges);
      if (!is_further_archive) check_continuation(ledger);
      if (ledger.problems.empty()) derived_files.finish_audit(context, ledger);
      append_new_findings(ledger.damage, ledger.problems);
      return ledger;
    }));
  };
  for (const std::filesystem::path& directory : directories) start_audit(directory, false);
  for (const std::filesystem::path& archive : archives) start_audit(archive, true);
  ProgressLine progress;
  for (auto& audit : audits) {
    while (audit.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
      progress.update_text(format_progress(audited_bytes, total_bytes));
    }
    (sources.directories.size() < directories.size() ? sources.directories : sources.archives)
        .push_back(audit.get());
  }
  return sources;
}

Json describe_replicas(ReplicaSet replicas) {
  Json names = Json::array();
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    if (contains_replica(replicas, id)) names.push_back(format_replica_name(id));
  }
  return names;
}

void add_findings(const std::vector<Finding>& findings, const std::string& directory, Json& output) {
  for (const Finding& finding : findings) {
    Json entry = {{"message", finding.message}};
    if (!directory.empty()) entry["directory"] = directory;
    if (finding.index) entry["first_index"] = *finding.index;
    if (finding.culprits != 0) entry["culprits"] = describe_replicas(finding.culprits);
    if (finding.suspects != 0) entry["suspects"] = describe_replicas(finding.suspects);
    output.push_back(std::move(entry));
  }
}

Json build_report(const AuditScope& scope, const AuditedSources& sources, const Comparison& comparison,
                  Json lost_transfers, double seconds) {
  Json directories = Json::array();
  Json problems = Json::array();
  Json warnings = Json::array();
  uint64_t transfer_count = 0;
  for (const AuditedLedger& ledger : sources.directories) {
    directories.push_back({{"directory", ledger.directory.string()},
                           {"valid", ledger.problems.empty()},
                           {"last_index", ledger.last_index},
                           {"commit_index", ledger.commit_index},
                           {"transfer_count", ledger.transfer_count},
                           {"snapshot_count", ledger.snapshot_count},
                           {"range_count", ledger.range_count}});
    transfer_count += ledger.transfer_count;
    add_findings(ledger.problems, ledger.directory, problems);
    add_findings(ledger.warnings, ledger.directory, warnings);
  }
  for (const AuditedLedger& archive : sources.archives) {
    add_findings(archive.problems, archive.directory, problems);
    add_findings(archive.warnings, archive.directory, warnings);
  }
  for (const std::filesystem::path& archive : sources.empty_archives)
    add_findings({{"it holds no segment"}}, archive, warnings);
  add_findings(comparison.problems, "", problems);
  add_findings(comparison.warnings, "", warnings);
  ReplicaSet culprits = 0;
  for (const Finding& problem : comparison.problems) culprits |= problem.culprits;
  return {{"valid", problems.empty()},
          {"first_index", scope.ranges.get_indexes().first_index},
          {"first_verified_index", scope.first_index},
          {"directories", directories},
          {"receipt_count", comparison.receipt_count},
          {"problems", problems},
          {"warnings", warnings},
          {"culprits", describe_replicas(culprits)},
          {"lost_transfers", std::move(lost_transfers)},
          {"seconds", seconds},
          {"transfers_per_second", static_cast<uint64_t>(static_cast<double>(transfer_count) / seconds)}};
}

void print_findings(std::string_view label, const Json& findings) {
  for (const Json& finding : findings) {
    fmt::print("{}: ", label);
    if (finding.contains("directory")) fmt::print("{}: ", finding["directory"].get<std::string>());
    if (finding.contains("first_index"))
      fmt::print("from entry {}: ", finding["first_index"].get<LogIndex>());
    fmt::print("{}\n", finding["message"].get<std::string>());
    for (const char* group : {"culprits", "suspects"}) {
      if (!finding.contains(group)) continue;
      fmt::print("  {}: {}\n", group, fmt::join(finding[group].get<std::vector<std::string>>(), ", "));
    }
  }
}

void print_lost_transfer(const Json& transfer) {
  const auto get_text = [&transfer](const char* name) { return transfer.value(name, std::string()); };
  fmt::print("lost: {}  {}  {} -> {}  {} {}  reference {} of {}  {}\n", get_text("transaction_id"),
             get_text("outcome"), get_text("debtor_account"), get_text("creditor_account"),
             get_text("amount"), get_text("currency"), quote_text(get_text("reference")), get_text("member"),
             transfer["resubmitted_as"].is_null() ? "no resubmission found"
                                                  : "resubmitted as " + get_text("resubmitted_as"));
}

void print_report(const Json& report) {
  const LogIndex first_index = report["first_index"];
  const LogIndex first_verified_index = report["first_verified_index"];
  if (first_verified_index > 1)
    fmt::print("entries 1 to {} are NOT audited: a certified snapshot stands for them\n",
               first_verified_index - 1);
  if (first_index > first_verified_index)
    fmt::print("entries {} to {} were verified by earlier audits\n", first_verified_index, first_index - 1);
  for (const Json& directory : report["directories"]) {
    fmt::print("{}: {} transfers verified, committed through entry {}\n",
               directory["directory"].get<std::string>(), directory["transfer_count"].get<uint64_t>(),
               directory["commit_index"].get<LogIndex>());
  }
  if (report["receipt_count"] > 0)
    fmt::print("{} receipts are in the ledger\n", report["receipt_count"].get<uint64_t>());
  print_findings("warning", report["warnings"]);
  for (const Json& transfer : report["lost_transfers"]) print_lost_transfer(transfer);
  print_findings("PROBLEM", report["problems"]);
  fmt::print(
      "{}{}{}\n", report.contains("drill") ? "DRILL: " : "", report["valid"] ? "VALID" : "INVALID",
      report["valid"] && report.contains("unknown_recoveries") ? ", but the history lacks a recovery" : "");
}

void run_audit_command(const AuditOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const ConfigurationHistory history = load_offline_configurations(options.offline);
  WorkerPool pool(std::thread::hardware_concurrency());
  const AuditScope scope = load_audit_scope(pool, options.scope, history);
  AuditedSources sources = audit_sources(pool, options, scope.ranges, history);
  std::vector<AuditedLedger>& ledgers = sources.directories;
  Comparison comparison =
      compare_ledgers(ledgers, options.receipt_paths, sources.current_history, scope.required_checkpoints);
  for (const AuditedLedger& archive : sources.archives) {
    for (const AuditedLedger& ledger : ledgers) compare_pair(ledger, archive, comparison);
  }
  Json lost_transfers =
      list_lost_transfers(sources.current_history, ledgers, sources.archives, sources.supplying_directories);
  const std::vector<Recovery> unknown_recoveries = list_unknown_recoveries(sources.current_history, history);
  for (const Recovery& recovery : unknown_recoveries)
    comparison.warnings.push_back({describe_unknown_recovery(recovery)});
  Json report =
      build_report(scope, sources, comparison, std::move(lost_transfers),
                   std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  add_recovery_fields(history, unknown_recoveries, report);
  if (report["valid"] && !options.scope.result_directory.empty())
    save_audited_ledger(pool, options.scope, scope, *comparison.longest_ledger);
  options.use_json ? print_json(report) : print_report(report);
  if (!report["valid"]) throw CLI::RuntimeError(1);
}

void add_scope_options(CLI::App& command, ScopeOptions& options) {
  command
      .add_option("--key", options.key_source,
                  "The key file or PKCS#11 URI that signs --save-result, and has signed --resume")
      ->check(
          [](const std::string& source) { return is_pkcs11_uri(source) ? "" : CLI::ExistingFile(source); });
  add_passphrase_option(command, options.passphrase_path)->needs("--key");
  command
      .add_option("--save-result", options.result_directory,
                  "Save a signed result here if the audit is valid")
      ->type_name("DIR")
      ->needs("--key");
  command.add_option("--resume", options.resume_directory, "Audit only what follows this saved result")
      ->check(CLI::ExistingDirectory);
  command.add_option("--signer", options.signer_name, "The auditor who signed --resume, instead of --key")
      ->needs("--resume");
  command
      .add_option("--from-snapshot", options.start_directory,
                  "Trust the certified snapshot in this directory, and audit what follows it")
      ->check(CLI::ExistingDirectory)
      ->excludes("--resume");
  command
      .add_option("--to-snapshot", options.end_directory, "End at the certified snapshot in this directory")
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--split-at", options.split_directories,
                  "Directories with certified snapshots, between which ranges are audited in parallel")
      ->check(CLI::ExistingDirectory);
}

}  // namespace

void register_audit_commands(CLI::App& app) {
  auto options = std::make_shared<AuditOptions>();
  CLI::App& command = *app.add_subcommand("audit", "Re-execute and compare stored ledgers, offline");
  command.add_option("directory", options->directories, "Replicas' data directories, or archive directories")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_offline_options(command, options->offline);
  command
      .add_option("--archive", options->archives,
                  "An archive directory with the entries that the directories lack")
      ->allow_extra_args(false)
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--receipts", options->receipt_paths,
                  "A receipt, or a directory of receipts, that the ledger must hold")
      ->allow_extra_args(false)
      ->check(CLI::ExistingPath);
  add_scope_options(command, options->scope);
  add_json_option(command, options->use_json);
  command.footer("Exit status: 0 if the audit finds no problem.");
  command.callback([options] { run_audit_command(*options); });
}

}  // namespace lemark
