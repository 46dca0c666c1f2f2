#include "tools/backup/commands.h"

#include <future>

#include "backup/backup_creation.h"
#include "backup/backup_restore.h"
#include "common/toml_reader.h"
#include "startup/history_config.h"
#include "tools/cluster/cluster_directory.h"
#include "tools/common/offline_options.h"
#include "tools/common/progress_line.h"

namespace lemark {
namespace {

struct BackupCommandOptions {
  std::string location;
  std::map<std::string, std::string> s3_settings;  // By the keys of an archive in a replica's config.
  BackupOptions creation;
  std::filesystem::path cluster_directory;
  std::string replica_name;
  double timeout_seconds = 30;
  std::string checkpoint_id;
  OfflineOptions offline;
  std::filesystem::path output_directory;
  bool use_json = false;
};

std::shared_ptr<Archive> open_location(const BackupCommandOptions& options) {
  constexpr unsigned s3_timeout_seconds = 30;
  std::string table;
  for (const auto& [key, value] : options.s3_settings) {
    if (!value.empty()) table += fmt::format("{} = {}\n", key, quote_toml_string(value));
  }
  if (options.location.find("://") != std::string::npos) {
    TomlReader reader =
        TomlReader::parse_text(table + "url = " + quote_toml_string(options.location), "the S3 options");
    return read_s3_archive(reader, std::filesystem::current_path(), s3_timeout_seconds);
  }
  if (!table.empty())
    throw_error(ErrorCode::invalid_argument, "--region, --credentials-file and --ca-file require an S3 URL");
  // Creating it would hide a volume that is not mounted.
  if (!std::filesystem::is_directory(options.location))
    throw_error(ErrorCode::not_found, "the backup directory {} does not exist", options.location);
  return make_volume_archive(std::filesystem::canonical(options.location), "backup");
}

auto run_with_progress(const BackupStore& store, std::string_view verb, const auto& run_task) {
  auto result = std::async(std::launch::async, run_task);
  ProgressLine progress;
  while (result.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready)
    progress.update_text(fmt::format("{} MB {}", store.get_transferred_bytes() / 1'000'000, verb));
  return result.get();
}

// A damaged latest backup is an error, since an older one would silently cover less.
BackupManifest read_selected_backup(const BackupCommandOptions& options, BackupStore& store) {
  if (!options.checkpoint_id.empty()) return store.read_manifest(parse_transaction_id(options.checkpoint_id));
  const std::vector<EntryId> ids = store.list_backups();
  if (ids.empty()) throw_error(ErrorCode::not_found, "{} holds no backup", store.get_location());
  return store.read_manifest(ids.back());
}

Json describe_backup(const BackupManifest& manifest) {
  uint64_t byte_count = 0;
  for (const BackupChunk& chunk : manifest.chunks) byte_count += chunk.piece.size;
  for (const PieceId& piece : manifest.snapshot_pieces) byte_count += piece.size;
  const auto& proof = manifest.snapshot_proof;
  return {{"checkpoint", format_transaction_id(manifest.get_checkpoint_id())},
          {"last_index", manifest.get_checkpoint_id().index},
          {"root", to_base64(manifest.certificate.checkpoint.root)},
          {"ledger_time", format_timestamp(manifest.ledger_time)},
          {"first_index", manifest.get_first_index()},
          {"snapshot_index", proof ? proof->parse_attestation().snapshot.last_id.index : 0},
          {"total_bytes", byte_count},
          {"drill", manifest.parse_history().is_drill()}};
}

void print_backup(const BackupCommandOptions& options, const Json& report, std::string_view last_line) {
  if (options.use_json) return print_json(report);
  fmt::print("The backup covers {}checkpoint {} of {}, in {} bytes\n", report["drill"] ? "the DRILL's " : "",
             report["checkpoint"].get<std::string>(), report["ledger_time"].get<std::string>(),
             report["total_bytes"].get<uint64_t>());
  if (const LogIndex first_index = report["first_index"]; first_index > 1)
    fmt::print("Entries 1 to {} are only in the archives, and were NOT read\n", first_index - 1);
  fmt::print("{}\n", last_line);
}

void run_create_command(const BackupCommandOptions& options) {
  BackupOptions creation = options.creation;
  creation.timeout = to_duration(options.timeout_seconds);
  if (creation.replica_config_path.empty())
    creation.replica_config_path =
        ClusterDirectory(options.cluster_directory).get_config_path(options.replica_name);
  BackupStore store(open_location(options));
  Json report =
      describe_backup(run_with_progress(store, "written", [&] { return create_backup(creation, store); }));
  report["written_bytes"] = store.get_transferred_bytes();
  print_backup(options, report,
               fmt::format("Wrote {} new bytes to {}. It holds no private key", store.get_transferred_bytes(),
                           store.get_location()));
}

void run_backup_verification(const BackupCommandOptions& options) {
  const ConfigurationHistory known = load_offline_configurations(options.offline);
  BackupStore store(open_location(options));
  const BackupManifest manifest = read_selected_backup(options, store);
  const uint64_t transfer_count =
      run_with_progress(store, "read", [&] { return verify_backup(store, manifest, known); });
  Json report = describe_backup(manifest);
  report["valid"] = true;
  report["transfer_count"] = transfer_count;
  add_recovery_fields(known, list_unknown_recoveries(manifest.parse_history(), known), report);
  print_backup(options, report,
               report.contains("unknown_recoveries") ? "VALID, but the history lacks a recovery" : "VALID");
}

// A part of a backup would pass for an older one, so the directory gets its name last.
void run_restore_command(const BackupCommandOptions& options) {
  const std::filesystem::path directory =
      (std::filesystem::absolute(options.output_directory) / "").lexically_normal().parent_path();
  const std::filesystem::path partial_directory = directory.string() + ".partial";
  for (const std::filesystem::path& path : {directory, partial_directory}) {
    if (exists(symlink_status(path)))
      throw_error(ErrorCode::invalid_argument, "{} already exists", path.string());
  }
  BackupStore store(open_location(options));
  const BackupManifest manifest = read_selected_backup(options, store);
  try {
    get_posix_file_system().create_directories(partial_directory);
    run_with_progress(store, "read", [&] { restore_backup(store, manifest, partial_directory); });
  } catch (const Error&) {
    remove_all(partial_directory);
    throw;
  }
  publish_file(get_posix_file_system(), partial_directory, directory);
  print_backup(options, describe_backup(manifest), "Restored it to " + directory.string());
}

void run_list_command(const BackupCommandOptions& options) {
  std::vector<std::string> ids;
  for (const EntryId id : BackupStore(open_location(options)).list_backups())
    ids.push_back(format_transaction_id(id));
  if (options.use_json) return print_json(ids);
  for (const std::string& id : ids) fmt::print("{}\n", id);
}

void add_creation_options(CLI::App& command, BackupCommandOptions& options) {
  CLI::Option_group& source = *command.add_option_group("Replica");
  source.require_option(1);
  source.add_option("--replica-config", options.creation.replica_config_path, "The config file of lemarkd");
  CLI::Option* directory = source.add_option("--directory", options.cluster_directory, "A local cluster");
  directory->needs(command.add_option("--replica", options.replica_name, "Its replica")->needs(directory));
  command.add_flag("--full", options.creation.rewrites_pieces,
                   "Write every piece again, which repairs those that are damaged");
  add_bounded_option(command, "--timeout", options.timeout_seconds, 0, 86'400,
                     "Seconds for which a failed attempt is repeated");
}

}  // namespace

void register_backup_commands(CLI::App& app) {
  const auto options = std::make_shared<BackupCommandOptions>();
  CLI::App& group = get_command_group(app, "backup", "Back up a running replica, for a disaster recovery");
  const auto add_command = [&](const char* name, const char* description, auto run_command) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    command.add_option("location", options->location, "An existing directory, or an S3 URL in path style")
        ->required();
    command.add_option("--region", options->s3_settings["region"], "Of the S3 bucket (default: us-east-1)");
    command.add_option("--credentials-file", options->s3_settings["credentials_file"],
                       "A TOML file with S3 credentials (default: the AWS_* variables)");
    command.add_option("--ca-file", options->s3_settings["ca_file"], "The S3 server's private authority");
    add_json_option(command, options->use_json);
    command.callback([options, run_command] { run_command(*options); });
    return command;
  };
  add_creation_options(add_command("create", "Add a backup of the latest checkpoint", run_create_command),
                       *options);
  CLI::App& verify = add_command("verify", "Read and audit a whole backup", run_backup_verification);
  add_offline_options(verify, options->offline);
  CLI::App& restore = add_command("restore", "Write a backup out as a data directory", run_restore_command);
  restore.add_option("--output", options->output_directory, "The directory to create")->required();
  for (CLI::App* command : {&verify, &restore})
    command->add_option("--checkpoint", options->checkpoint_id, "That of the backup (default: the latest)");
  add_command("list", "Print the checkpoint of each backup", run_list_command);
}

}  // namespace lemark
