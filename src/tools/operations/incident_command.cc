#include <set>

#include "common/file.h"
#include "presentation/formats.h"
#include "receipt/configuration_history.h"
#include "startup/server_config.h"
#include "tools/cluster/cluster_directory.h"
#include "tools/operations/commands.h"
#include "trace/pruning_permit.h"
#include "trace/trace_anchor.h"

namespace lemark {
namespace {

namespace fs = std::filesystem;

struct IncidentOptions {
  fs::path cluster_directory;
  fs::path replica_config_path;
  fs::path validator_directory;
  std::vector<fs::path> log_paths;
  fs::path output_directory;
  bool use_json = false;
};

// A trace segment that grows during the read ends at a record boundary, and keeps its size.
std::string read_evidence(const fs::path& path) {
  std::string content = read_text_file(path, SIZE_MAX / 2);
  if (path.extension() != ".trace") return content;
  std::string later_content = read_text_file(path, SIZE_MAX / 2);
  if (later_content == content) return content;
  // The writer stores a record's size last, but the first read may have copied the payload before the size.
  later_content.resize(measure_whole_records(to_byte_view(content)));
  later_content.resize(content.size());
  return later_content;
}

// Copies evidence into a directory with the layout of a cluster directory. It takes no private key, no
// signer state and no ledger data, so the result can go to the other sites.
class IncidentBundle {
 public:
  explicit IncidentBundle(fs::path directory) : directory_(std::move(directory)) {
    if (!fs::create_directories(directory_)) {
      throw_error(ErrorCode::invalid_argument, "--output {} already exists", directory_.string());
    }
  }

  void add_genesis(const fs::path& genesis_path) {
    add_file(genesis_path, "genesis.toml");
    add_file(get_default_history_path(genesis_path), "history.txt");
  }

  void add_trace(ReplicaId id, const fs::path& trace_directory, const fs::path& signer_directory) {
    const std::string name = format_replica_name(id);
    // First, because a trace that ends before its anchor's position is a violation.
    add_file(get_anchor_path(signer_directory), get_anchor_path(fs::path("signers") / name));
    add_directory(trace_directory, fs::path("traces") / name);
    add_directory(trace_directory / evidence_directory_name, fs::path(evidence_directory_name) / name);
    if (fs::exists(trace_directory / "halted")) halted_names_.push_back(name);
  }

  void add_directory(const fs::path& source, const fs::path& target) {
    if (!fs::exists(source)) return;
    // In descending order, so that the predecessor of a started trace segment is complete when it is copied.
    const std::set<fs::path, std::greater<>> paths(fs::directory_iterator(source), fs::directory_iterator{});
    for (const fs::path& path : paths) {
      if (path.filename() != permit_file_name) add_file(path, target / path.filename());
    }
    // Last, so that it covers the segments that were pruned during the copy.
    add_file(source / permit_file_name, target / permit_file_name);
  }

  // Skips a missing file, because a running process may prune its trace during the copy.
  void add_file(const fs::path& source, const fs::path& target) {
    if (!fs::is_regular_file(source) || digests_.contains(target)) return;
    const auto result = capture_error([&] { return read_evidence(source); });
    if (const auto* error = std::get_if<Error>(&result)) {
      if (error->get_code() == ErrorCode::not_found) return;
      throw Error(*error);
    }
    const std::string& content = std::get<std::string>(result);
    if (content.starts_with("-----BEGIN PRIVATE KEY-----")) {
      throw_error(ErrorCode::invalid_argument, "{} is a private key, which a bundle must not hold",
                  source.string());
    }
    fs::create_directories((directory_ / target).parent_path());
    create_new_file(directory_ / target, content);
    digests_[target] = compute_sha256({to_byte_view(content)});
  }

  // Writes SHA256SUMS, in the format of sha256sum, and returns the command's report.
  Json finish_bundle() const {
    std::string manifest;
    for (const auto& [path, digest] : digests_)
      manifest += fmt::format("{}  {}\n", to_hex(digest), path.string());
    create_new_file(directory_ / "SHA256SUMS", manifest);
    return {{"directory", directory_.string()},
            {"file_count", digests_.size()},
            {"manifest_sha256", to_hex(compute_sha256({to_byte_view(manifest)}))},
            {"halted_replicas", halted_names_}};
  }

 private:
  fs::path directory_;
  std::map<fs::path, Digest> digests_;
  std::vector<std::string> halted_names_;
};

void add_local_cluster(const ClusterDirectory& cluster, IncidentBundle& bundle) {
  bundle.add_genesis(cluster.get_genesis_path());
  for (ReplicaId id = 0; id < max_replica_count; ++id) {
    const std::string name = format_replica_name(id);
    bundle.add_trace(id, cluster.get_path() / "traces" / name, cluster.get_path() / "signers" / name);
  }
  bundle.add_directory(cluster.get_path() / "logs", "logs");
}

void collect_incident(IncidentOptions options) {
  std::optional<ClusterDirectory> cluster;
  if (!options.cluster_directory.empty()) {
    cluster.emplace(options.cluster_directory).require_cluster();
    options.validator_directory = cluster->get_path() / "traces" / "validator";
  }
  IncidentBundle bundle(options.output_directory);
  // First, so that the traces reach at least as far as the validator's checkpoint.
  if (!options.validator_directory.empty())
    bundle.add_directory(options.validator_directory, "traces/validator");
  if (cluster) add_local_cluster(*cluster, bundle);
  if (!options.replica_config_path.empty()) {
    const ServerConfig config = load_server_config(options.replica_config_path);
    bundle.add_genesis(config.genesis_path);
    bundle.add_trace(config.replica.id, config.trace_directory, config.replica.signer_directory);
  }
  for (const fs::path& path : options.log_paths) bundle.add_file(path, "logs" / path.filename());

  const Json report = bundle.finish_bundle();
  if (options.use_json) return print_json(report);
  fmt::print("Copied {} files to {}. SHA256SUMS has the digest {}.\n", report["file_count"].get<size_t>(),
             options.output_directory.string(), report["manifest_sha256"].get<std::string>());
  for (const Json& name : report["halted_replicas"]) {
    fmt::print("{} has halted at an illegal step.\n", name.get<std::string>());
  }
  fmt::print(
      "With the traces of all replicas in it, run: lemark trace validate {}/traces --diagram "
      "violation.html\n",
      options.output_directory.string());
}

}  // namespace

void add_incident_commands(CLI::App& app) {
  const auto options = std::make_shared<IncidentOptions>();
  CLI::App& command =
      *get_command_group(app, "incident", "Preserve the evidence of a violation")
           .add_subcommand("collect", "Copy this host's traces and anchors, validator state and logs");
  CLI::App& sources = *command.add_option_group("Sources")->require_option(1, 0);
  sources.add_option("--directory", options->cluster_directory, "A local cluster's directory");
  sources.add_option("--replica-config", options->replica_config_path, "The config file of lemarkd")
      ->check(CLI::ExistingFile);
  sources.add_option("--validator-state", options->validator_directory, "The validator's state directory")
      ->check(CLI::ExistingDirectory);
  command.add_option("--log", options->log_paths, "Log files to include")->check(CLI::ExistingFile);
  command.add_option("--output", options->output_directory, "The directory to create")->required();
  add_json_option(command, options->use_json);
  command.callback([options] { collect_incident(*options); });
}

}  // namespace lemark
