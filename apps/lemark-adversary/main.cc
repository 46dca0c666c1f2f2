// Plays the host of a test cluster. docs/trust-model.md describes the positions.

#include <CLI/CLI.hpp>

#include "address_policy.h"
#include "adversary/bad_replica/bad_replica.h"
#include "common/standard_output.h"
#include "positions.h"
#include "server/daemon.h"

namespace lemark::adversary {
namespace {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path config_path;
  std::vector<std::string> allowed_addresses;
  uint64_t seed = 1;
  std::string replica_name = "r0";
  std::vector<std::string> attack_names;
  uint64_t fault_interval = 400;
};

// A cluster beyond the loopback interface must be one whose key files the caller holds.
ServerConfig load_test_config(const Options& options) {
  const AddressPolicy policy(options.allowed_addresses);
  ServerConfig config = load_server_config(options.config_path.empty() ? options.directory / "config" /
                                                                             (options.replica_name + ".toml")
                                                                       : options.config_path);
  policy.require_confined_replica(config);
  if (!options.allowed_addresses.empty()) load_replica_key(config);
  // A later configuration entry can name further peers.
  config.transport.is_address_allowed = [policy](const std::string& address) {
    return policy.is_allowed(address);
  };
  return config;
}

void run_network(const Options& options) {
  const Configuration genesis = load_test_config(options).replica.genesis;
  const AddressPolicy policy(options.allowed_addresses);
  for (const ReplicaRecord& replica : genesis.replicas) policy.require_allowed(replica.peer_address);
  run_network_attack(genesis, options.seed, options.fault_interval);
}

void run_bad_replica(const Options& options) {
  ServerConfig config = load_test_config(options);
  std::vector<Attack> attacks;
  attacks.reserve(options.attack_names.size());
  for (const std::string& name : options.attack_names) attacks.push_back(get_attack(name));
  const auto bad_replica = std::make_shared<BadReplica>(config.replica.id, options.seed);
  bad_replica->set_attacks(std::move(attacks));
  install_bad_replica(bad_replica);
  run_daemon(config);
}

DiskAttacks list_disk_attacks() {
  DiskAttacks attacks = list_data_attacks();
  attacks.merge(list_trace_attacks());
  return attacks;
}

void run_disk_attacks(const Options& options) {
  const ServerConfig config = load_test_config(options);
  RandomSource random(options.seed);
  nlohmann::json edits;
  for (const std::string& name : options.attack_names)
    edits[name] = list_disk_attacks().at(name)(config, random);
  fmt::print("{}\n", edits.dump());
}

void print_attacks() {
  constexpr std::array<std::string_view, 5> role_names = {"follower", "relay", "leader", "source", "server"};
  nlohmann::json names;
  for (const Attack& attack : get_attacks()) {
    names[std::string(role_names.at(static_cast<size_t>(attack.role)))].push_back(attack.name);
  }
  for (const auto& [name, attack] : list_disk_attacks()) names["disk"].push_back(name);
  fmt::print("{}\n", names.dump(2));
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Attacks the test cluster in --directory or --config. It has no default target.",
               "lemark-adversary");
  app.require_subcommand(1);
  Options options;
  const auto add_position = [&](const std::string& name, const std::string& description) {
    CLI::App* command = app.add_subcommand(name, description);
    CLI::App* target = command->add_option_group("Target")->require_option(1);
    target->add_option("--directory", options.directory, "A directory of `lemark cluster up`")
        ->check(CLI::ExistingDirectory);
    target->add_option("--config", options.config_path, "The lemarkd config file of one replica")
        ->check(CLI::ExistingFile);
    command
        ->add_option(
            "--allow-address", options.allowed_addresses,
            "Every IP:PORT that it may contact, instead of the loopback addresses; needs the replica's "
            "key file")
        ->delimiter(',');
    command->add_option("--seed", options.seed, "Decides every random choice")->capture_default_str();
    return command;
  };
  CLI::App* network = add_position("network", "Be the network between the replicas, without keys");
  network->add_option("--fault-interval", options.fault_interval, "Mean number of reads between faults")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  CLI::App* replica =
      add_position("replica", "Run instead of a stopped replica; its metrics count the attempts");
  CLI::App* disk = add_position("disk", "Edit a stopped replica's data or traces, without its key");
  for (CLI::App* command : {replica, disk}) {
    CLI::Option* name =
        command->add_option("--replica", options.replica_name, "With --directory, such as r1");
    command->get_option("--directory")->needs(name);
    name->excludes(command->get_option("--config"));
    command->add_option("--attack", options.attack_names, "Names that `list` prints")
        ->required()
        ->delimiter(',');
  }
  disk->get_option("--attack")->check(CLI::IsMember(list_disk_attacks()));

  network->callback([&] { run_network(options); });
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
    return lemark::finish_standard_output("lemark-adversary",
                                          lemark::adversary::run_command(argument_count, arguments));
  } catch (const std::exception& error) {
    fmt::print(stderr, "lemark-adversary: error: {}\n", error.what());
    return 1;
  }
}
