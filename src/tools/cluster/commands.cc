#include "tools/cluster/commands.h"

#include "tools/cluster/local_cluster.h"
#include "tools/cluster/replacement.h"
#include "tools/common/table.h"
#include "transport/socket_address.h"

namespace lemark {
namespace {

struct ClusterOptions {
  std::filesystem::path directory;
  ClusterLayout layout;
  std::vector<std::string> settings;
  std::string process_name;
  std::filesystem::path program;
  unsigned timeout_seconds = 60;
  bool use_json = false;

  Duration get_timeout() const { return std::chrono::seconds(timeout_seconds); }
};

void print_status(const LocalCluster& cluster, bool use_json) {
  const Json report = cluster.describe_cluster();
  if (use_json) return print_json(report);
  print_table(report["replicas"],
              {"id", "site", "pid", "role", "term", "commit_index", "is_healthy", "health_detail"});
  fmt::print("Validator: {}\n", report["validator"]["verdict"].get<std::string>());
}

// The layout options apply only to a new cluster, so a different value must not pass silently.
void check_existing_layout(const CLI::App& command, const ClusterLayout& layout,
                           const Configuration& genesis) {
  std::set<std::string> sites;
  for (const ReplicaRecord& replica : genesis.replicas) sites.insert(replica.site);
  const std::vector<std::tuple<std::string, uint64_t, uint64_t>> values = {
      {"--replicas", layout.replica_count, genesis.replicas.size()},
      {"--sites", layout.site_count, sites.size()},
      {"--members", layout.member_count, genesis.members.size()},
      {"--base-port", layout.base_port, parse_socket_address(genesis.replicas.front().peer_address).port},
      {"--duplicate-window", layout.duplicate_window_seconds, genesis.duplicate_window_seconds}};
  for (const auto& [option, requested, actual] : values) {
    if (command.count(option) > 0 && requested != actual) {
      throw_error(ErrorCode::invalid_argument, "{} is {}, but the existing cluster has {}", option, requested,
                  actual);
    }
  }
}

void start_stopped_processes(const LocalCluster& cluster, Duration timeout) {
  const auto configuration = cluster.get_configuration();
  std::vector<std::string> started_names;
  try {
    if (!cluster.is_running("validator")) {
      cluster.start_validator();
      started_names.emplace_back("validator");
      cluster.wait_for_validator(timeout);
    }
    for (const ReplicaRecord& replica : configuration->replicas) {
      if (cluster.is_running(format_replica_name(replica.id))) continue;
      cluster.start_replica(replica.id);
      started_names.push_back(format_replica_name(replica.id));
    }
    for (const ReplicaRecord& replica : configuration->replicas)
      cluster.wait_until_serving(replica.id, timeout);
    for (const ReplicaRecord& replica : configuration->replicas)
      cluster.wait_until_healthy(replica.id, timeout);
  } catch (const Error&) {
    cluster.stop_processes(started_names);
    throw;
  }
}

void run_up(const CLI::App& command, ClusterOptions options) {
  const ClusterDirectory directory(options.directory);
  if (directory.has_cluster()) {
    check_existing_layout(command, options.layout, load_genesis(directory.get_genesis_path()));
  } else {
    ClusterLayout& layout = options.layout;
    if (command.count("--sites") == 0) layout.site_count = std::min(layout.site_count, layout.replica_count);
    if (layout.site_count > layout.replica_count) {
      throw_error(ErrorCode::invalid_argument, "--sites {} exceeds --replicas {}", layout.site_count,
                  layout.replica_count);
    }
    directory.create_cluster(layout, std::exchange(options.settings, {}));
  }
  const LocalCluster cluster(directory);
  const auto configuration = cluster.get_configuration();
  for (const ReplicaRecord& replica : configuration->replicas) {
    if (!options.settings.empty() && cluster.is_running(format_replica_name(replica.id))) {
      throw_error(ErrorCode::invalid_argument, "--set needs a stopped cluster, but r{} is running",
                  replica.id);
    }
  }
  for (const ReplicaRecord& replica : configuration->replicas)
    directory.apply_settings(replica.id, options.settings);
  start_stopped_processes(cluster, options.get_timeout());
  print_status(cluster, options.use_json);
}

void require_process(const ClusterDirectory& directory, const std::string& name) {
  if (name != "validator") parse_replica_name(name);
  if (!std::filesystem::exists(directory.get_config_path(name))) {
    throw_error(ErrorCode::not_found, "the cluster in {} has no replica {}", directory.get_path().string(),
                name);
  }
}

void run_start(const ClusterOptions& options) {
  const ClusterDirectory directory(options.directory);
  const LocalCluster cluster(directory);
  const std::string& name = options.process_name;
  require_process(directory, name);
  if (cluster.is_running(name)) throw_error(ErrorCode::invalid_argument, "{} is already running", name);
  if (name == "validator") {
    cluster.start_validator();
    cluster.wait_for_validator(options.get_timeout());
  } else {
    const ReplicaId id = parse_replica_name(name);
    directory.apply_settings(id, options.settings);
    cluster.start_replica(id, options.program);
    cluster.wait_until_serving(id, options.get_timeout());
  }
  if (options.use_json) return print_status(cluster, true);
  fmt::print("Started {}\n", name);
}

void run_stop(const ClusterOptions& options) {
  const ClusterDirectory directory(options.directory);
  const LocalCluster cluster(directory);
  if (options.process_name.empty()) {
    cluster.stop_all_processes();
  } else {
    require_process(directory, options.process_name);
    cluster.stop_processes({options.process_name});
  }
  if (options.use_json) return print_status(cluster, true);
  fmt::print("Stopped {}\n", options.process_name.empty() ? "the cluster" : options.process_name);
}

void run_replace(const ClusterOptions& options) {
  const ClusterDirectory directory(options.directory);
  const std::string new_name = format_replica_name(
      replace_replica(directory, parse_replica_name(options.process_name), options.get_timeout()));
  if (!options.use_json) return fmt::print("Replaced {} by {}\n", options.process_name, new_name);
  Json report = LocalCluster(directory).describe_cluster();
  report["new_replica"] = new_name;
  print_json(report);
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      ClusterOptions& options) {
  CLI::App& group = get_command_group(app, "cluster", "Run a whole cluster on this host");
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("--directory", options.directory, "Cluster directory")->required();
  add_json_option(command, options.use_json);
  return command;
}

void add_start_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--set", options.settings, "Store KEY=VALUE in the replica config (repeatable)")
      ->allow_extra_args(false);
  command.add_option("--timeout", options.timeout_seconds, "Seconds to wait for each process")
      ->capture_default_str();
}

void add_layout_options(CLI::App& command, ClusterLayout& layout) {
  constexpr size_t max_local_replica_count = 15;
  constexpr size_t max_local_member_count = 4000;
  add_bounded_option(command, "--replicas", layout.replica_count, 1, max_local_replica_count,
                     "Number of replicas");
  add_bounded_option(command, "--sites", layout.site_count, 1, max_local_replica_count, "Number of sites");
  add_bounded_option(command, "--members", layout.member_count, 1, max_local_member_count,
                     "Number of members");
  command.add_option("--base-port", layout.base_port,
                     "First of 3 ports per replica and 2 for the validator (default: random free ports)");
  command
      .add_option("--duplicate-window", layout.duplicate_window_seconds,
                  "Seconds for which a reference is retained")
      ->capture_default_str();
}

}  // namespace

void register_cluster_commands(CLI::App& app) {
  const auto options = std::make_shared<ClusterOptions>();

  CLI::App& up = add_command(
      app, "up", "Create the cluster if it is new, start it, and wait until it is ready", *options);
  add_layout_options(up, options->layout);
  add_start_options(up, *options);
  up.callback([options, &up] { run_up(up, *options); });

  add_command(app, "status", "Show each replica's role and progress", *options).callback([options] {
    print_status(LocalCluster(ClusterDirectory(options->directory)), options->use_json);
  });
  add_command(app, "down", "Stop every process, and keep the data", *options).callback([options] {
    run_stop(*options);
  });

  CLI::App& start = add_command(app, "start", "Start a stopped replica", *options);
  start.add_option("--replica", options->process_name, "A replica, such as r0, or 'validator'")->required();
  start.add_option("--program", options->program, "Another build of lemarkd to run")
      ->check(CLI::ExistingFile);
  add_start_options(start, *options);
  start.callback([options] { run_start(*options); });

  CLI::App& stop = add_command(app, "stop", "Stop a replica, after it hands over leadership", *options);
  stop.add_option("--replica", options->process_name, "A replica, such as r0, or 'validator'")->required();
  stop.callback([options] { run_stop(*options); });

  CLI::App& replace =
      add_command(app, "replace", "Replace a replica by a new one with a new ID and key", *options);
  replace.add_option("--replica", options->process_name, "A running or dead replica, such as r0")->required();
  replace.add_option("--timeout", options->timeout_seconds, "Seconds to wait for each step")
      ->capture_default_str();
  replace.callback([options] { run_replace(*options); });
}

}  // namespace lemark
