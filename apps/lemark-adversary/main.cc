// Plays the host of a local test cluster. docs/trust-model.md describes the positions.

#include <CLI/CLI.hpp>

#include "adversary/bad_replica/bad_replica.h"
#include "positions.h"
#include "server/daemon.h"
#include "transport/asio.h"
#include "transport/socket_address.h"

namespace lemark::adversary {
namespace {

struct Options {
  std::filesystem::path directory;
  uint64_t seed = 1;
  std::string replica_name;
  std::vector<std::string> attack_names;
  uint64_t fault_interval = 400;
};

// A name is refused too, so that no resolver is asked.
void require_loopback(const std::string& address) {
  SocketError error;
  const auto ip_address = asio::ip::make_address(parse_socket_address(address).host, error);
  if (error || !ip_address.is_loopback()) {
    throw_error(ErrorCode::permission_denied, "{} is not a loopback address, so this is not a test cluster",
                address);
  }
}

ServerConfig load_test_config(const Options& options, const std::string& replica_name) {
  ServerConfig config = load_server_config(options.directory / "config" / (replica_name + ".toml"));
  const ReplicaOptions& replica = config.replica;
  for (const Configuration* configuration :
       {&replica.genesis, &replica.configuration_history->get_latest()}) {
    for (const ReplicaRecord& record : configuration->replicas) require_loopback(record.peer_address);
  }
  for (const auto& [peer, address] : config.transport.peer_addresses) require_loopback(address);
  for (const std::string& address : {config.transport.listen_address, config.client_listen_address,
                                     config.monitoring_listen_address, config.validator_address}) {
    if (!address.empty()) require_loopback(address);
  }
  for (const auto& archive : replica.history.archives) {
    if (archive->get_location().find("://") == std::string::npos) continue;
    throw_error(ErrorCode::permission_denied, "the archive {} is not a directory", archive->get_location());
  }
  return config;
}

void run_bad_replica(const Options& options) {
  ServerConfig config = load_test_config(options, options.replica_name);
  std::vector<Attack> attacks;
  attacks.reserve(options.attack_names.size());
  for (const std::string& name : options.attack_names) attacks.push_back(get_attack(name));
  const auto bad_replica = std::make_shared<BadReplica>(config.replica.id, options.seed);
  bad_replica->set_attacks(std::move(attacks));
  config.replica.interceptor = bad_replica;
  run_daemon(config);
}

DiskAttacks list_disk_attacks() {
  DiskAttacks attacks = list_data_attacks();
  attacks.merge(list_trace_attacks());
  return attacks;
}

void run_disk_attacks(const Options& options) {
  const ServerConfig config = load_test_config(options, options.replica_name);
  RandomSource random(options.seed);
  nlohmann::json edits;
  for (const std::string& name : options.attack_names)
    edits[name] = list_disk_attacks().at(name)(config, random);
  fmt::print("{}\n", edits.dump());
}

void print_attacks() {
  constexpr std::array<std::string_view, 4> role_names = {"follower", "relay", "leader", "source"};
  nlohmann::json names;
  for (const Attack& attack : get_attacks()) {
    names[std::string(role_names.at(static_cast<size_t>(attack.role)))].push_back(attack.name);
  }
  for (const auto& [name, attack] : list_disk_attacks()) names["disk"].push_back(name);
  fmt::print("{}\n", names.dump(2));
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Attacks the loopback test cluster in --directory. It has no default target.",
               "lemark-adversary");
  app.require_subcommand(1);
  Options options;
  const auto add_position = [&](const std::string& name, const std::string& description) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("--directory", options.directory, "A directory of `lemark cluster up`")
        ->required()
        ->check(CLI::ExistingDirectory);
    command->add_option("--seed", options.seed, "Decides every random choice")->capture_default_str();
    return command;
  };
  CLI::App* network = add_position("network", "Be the network between the replicas, without keys");
  network->add_option("--fault-interval", options.fault_interval, "Mean number of reads between faults")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  CLI::App* replica =
      add_position("replica", "Take a stopped replica's place; its metrics count the attempts");
  CLI::App* disk = add_position("disk", "Edit a stopped replica's data or traces, without its key");
  for (CLI::App* command : {replica, disk}) {
    command->add_option("--replica", options.replica_name, "Such as r1")->required();
    command->add_option("--attack", options.attack_names, "Names that `list` prints")
        ->required()
        ->delimiter(',');
  }
  disk->get_option("--attack")->check(CLI::IsMember(list_disk_attacks()));

  network->callback([&] {
    run_network_attack(load_test_config(options, "r0").replica.genesis, options.seed, options.fault_interval);
  });
  replica->callback([&] { run_bad_replica(options); });
  disk->callback([&] { run_disk_attacks(options); });
  app.add_subcommand("list", "Print the attacks by position and role")->callback(print_attacks);
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace lemark::adversary

int main(int argument_count, char** arguments) {
  try {
    return lemark::adversary::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "lemark-adversary: error: {}\n", error.what());
    return 1;
  }
}
