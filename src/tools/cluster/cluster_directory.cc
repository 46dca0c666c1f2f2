#include "tools/cluster/cluster_directory.h"

#include <numeric>
#include <sstream>

#include "common/file.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "crypto/key_file.h"
#include "crypto/random_text.h"
#include "governance/configuration_editor.h"
#include "ledger/configuration_state.h"
#include "signer/signer.h"
#include "signer/volatile_record.h"
#include "startup/server_config.h"
#include "tools/common/local_origin.h"
#include "transport/socket_address.h"

namespace lemark {
namespace {

constexpr size_t ports_per_replica = 3;
constexpr size_t validator_port_count = 2;
constexpr size_t governor_count = 3;
constexpr uint64_t settlement_cap_minor = 1'000'000'000'000;

std::vector<std::string> format_addresses(const std::vector<uint16_t>& ports) {
  std::vector<std::string> addresses(ports.size());
  std::ranges::transform(ports, addresses.begin(),
                         [](uint16_t port) { return fmt::format("127.0.0.1:{}", port); });
  return addresses;
}

std::vector<std::string> assign_addresses(const ClusterLayout& layout) {
  const size_t port_count = layout.replica_count * ports_per_replica + validator_port_count;
  if (layout.base_port + port_count > size_t{UINT16_MAX} + 1) {
    throw_error(ErrorCode::invalid_argument, "--base-port {} leaves fewer than {} ports", layout.base_port,
                port_count);
  }
  std::vector<uint16_t> ports(port_count);
  std::iota(ports.begin(), ports.end(), layout.base_port);
  return format_addresses(layout.base_port == 0 ? find_free_ports(port_count) : ports);
}

// Each cluster has its own origin, so that its signatures are valid in no other.
std::string generate_origin() { return std::string(local_origin_prefix) + generate_random_hex(4); }

// Sites hold consecutive replicas, and the first sites hold the remainder: 3, 2 and 2 of 7.
std::string get_site_name(const ClusterLayout& layout, ReplicaId id) {
  return fmt::format("site{}", id * layout.site_count / layout.replica_count + 1);
}

std::string format_table(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << "\n";
  return text.str();
}

// A value that is not valid TOML is a string, so that users need no shell quoting.
toml::table parse_setting(const std::string& setting) {
  const size_t separator_index = setting.find('=');
  if (separator_index == std::string::npos) {
    throw_error(ErrorCode::invalid_argument, "--set {} is not key=value", quote_text(setting));
  }
  const std::string key = setting.substr(0, separator_index + 1);
  for (const std::string& text : {setting, key + quote_toml_string(setting.substr(key.size()))}) {
    try {
      return toml::parse(text);
    } catch (const toml::parse_error&) {
      continue;
    }
  }
  throw_error(ErrorCode::invalid_argument, "--set {} has an invalid key", quote_text(setting));
}

// NOLINTNEXTLINE(misc-no-recursion): the TOML parser limits the depth.
void merge_table(const toml::table& source, toml::table& target) {
  for (const auto& [key, value] : source) {
    if (value.is_table() && target[key].is_table()) {
      merge_table(*value.as_table(), *target[key].as_table());
    } else {
      target.insert_or_assign(key, value);
    }
  }
}

}  // namespace

ClusterDirectory::ClusterDirectory(const std::filesystem::path& path)
    : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))) {}

bool ClusterDirectory::has_cluster() const { return std::filesystem::exists(get_config_path("validator")); }

void ClusterDirectory::require_cluster() const {
  if (!has_cluster()) {
    throw_error(ErrorCode::not_found, "{} holds no cluster; `lemark cluster up` creates one", path_.string());
  }
}

void ClusterDirectory::create_cluster(const ClusterLayout& layout,
                                      const std::vector<std::string>& settings) const {
  std::filesystem::create_directories(path_);
  if (!std::filesystem::is_empty(path_)) {
    throw_error(ErrorCode::invalid_argument, "{} is neither empty nor a cluster directory", path_.string());
  }
  // Of two concurrent calls, only one creates this directory.
  if (!std::filesystem::create_directory(path_ / "run")) {
    throw_error(ErrorCode::unavailable, "another process is creating a cluster in {}", path_.string());
  }
  try {
    write_files(layout, settings);
  } catch (const Error&) {
    for (const auto& entry : std::filesystem::directory_iterator(path_)) std::filesystem::remove_all(entry);
    throw;
  }
}

void ClusterDirectory::write_files(const ClusterLayout& layout,
                                   const std::vector<std::string>& settings) const {
  for (const char* name : {"config", "data", "keys", "logs", "signers", "traces"}) {
    get_posix_file_system().create_directories(path_ / name);
  }
  const std::vector<std::string> addresses = assign_addresses(layout);
  const std::string& validator_address = addresses[addresses.size() - validator_port_count];
  Configuration genesis{.origin = generate_origin(),
                        .rules_version = max_rules_version,
                        .duplicate_window_seconds = layout.duplicate_window_seconds};
  create_parties(layout, genesis);
  for (ReplicaId id = 0; id < layout.replica_count; ++id) {
    const std::string name = format_replica_name(id);
    const auto replica_addresses = std::span(addresses).subspan(id * ports_per_replica);
    const SigningKey key = SigningKey::generate_key();
    Signer::initialize_directory(get_posix_file_system(), path_ / "signers" / name, key);
    record_new_signer(path_ / "signers" / name, key);
    genesis.replicas.push_back({id, get_site_name(layout, id), format_key_name(genesis.origin, id),
                                key.get_public_key(), replica_addresses[0], replica_addresses[1]});
    create_new_file(get_config_path(name),
                    format_table(toml::table{{"replica", name},
                                             {"genesis", "../genesis.toml"},
                                             {"data_directory", "../data/" + name},
                                             {"signer_directory", "../signers/" + name},
                                             {"trace_directory", "../traces/" + name},
                                             {"monitoring_listen_address", replica_addresses[2]},
                                             {"validator_address", validator_address}}));
  }
  // On one host, sites are only labels, so one of them may hold a majority.
  genesis = assemble_genesis(std::move(genesis), true);
  create_new_file(get_genesis_path(), format_genesis(genesis), public_file_mode);
  for (const ReplicaRecord& replica : genesis.replicas) apply_settings(replica.id, settings);
  create_new_file(get_config_path("validator"),
                  format_table(toml::table{{"listen_address", validator_address},
                                           {"metrics_address", addresses.back()}}));
}

PartyRecord ClusterDirectory::create_party(const std::string& name) const {
  const SigningKey key = SigningKey::generate_key();
  save_signing_key(get_key_path(name), key);
  return {name, key.get_public_key()};
}

void ClusterDirectory::create_parties(const ClusterLayout& layout, Configuration& genesis) const {
  genesis.currencies = {{"EUR", 2}, {"USD", 2}, {"GBP", 2}, {"JPY", 0}};
  for (size_t number = 1; number <= layout.member_count; ++number) {
    const PartyRecord party = create_party(fmt::format("bank{:02}", number));
    MemberRecord& member = genesis.members.emplace_back(
        MemberRecord{party.name, fmt::format("BANKXX0{:04}", number), party.public_key});
    for (const CurrencyRecord& currency : genesis.currencies) {
      member.debit_caps.push_back({currency.code, settlement_cap_minor});
    }
  }
  for (size_t number = 1; number <= governor_count; ++number) {
    genesis.governors.push_back(create_party(fmt::format("governor{}", number)));
  }
  genesis.governor_threshold = governor_count / 2 + 1;
  genesis.auditors = {create_party("auditor")};
  genesis.operators = {create_party("operator")};
  genesis.validators = {create_party("validator")};
}

void ClusterDirectory::apply_settings(ReplicaId id, const std::vector<std::string>& settings) const {
  if (settings.empty()) return;
  const std::filesystem::path config_path = get_config_path(format_replica_name(id));
  toml::table table = toml::parse_file(config_path.string());
  for (const std::string& setting : settings) merge_table(parse_setting(setting), table);
  // A cluster on one host has no volumes to mount.
  if (table.contains("archives")) {
    if (auto* history = table.insert("history", toml::table{}).first->second.as_table())
      history->insert("allow_local_archives", true);
  }
  const std::string text = format_table(table);
  parse_server_config(TomlReader::parse_text(text, "--set"), config_path.parent_path());
  replace_file(config_path, text);
}

std::set<uint16_t> ClusterDirectory::list_assigned_ports(const Configuration& configuration) const {
  std::set<uint16_t> ports;
  for (const ReplicaRecord& replica : configuration.replicas) {
    ports.insert(parse_socket_address(replica.peer_address).port);
    ports.insert(parse_socket_address(replica.client_address).port);
  }
  for (const auto& entry : std::filesystem::directory_iterator(path_ / "config")) {
    if (entry.path().extension() != ".toml") continue;
    const toml::table table = toml::parse_file(entry.path().string());
    for (const char* key : {"peer_listen_address", "client_listen_address", "monitoring_listen_address",
                            "listen_address", "metrics_address"}) {
      if (const auto address = table[key].value<std::string>())
        ports.insert(parse_socket_address(*address).port);
    }
  }
  return ports;
}

ReplicaRecord ClusterDirectory::create_successor(const Configuration& configuration,
                                                 const ReplicaRecord& predecessor, ReplicaId id) const {
  const std::string name = format_replica_name(id);
  const std::vector<std::string> addresses =
      format_addresses(find_free_ports(ports_per_replica, list_assigned_ports(configuration)));
  const SigningKey key = SigningKey::generate_key();
  Signer::initialize_directory(get_posix_file_system(), path_ / "signers" / name, key);
  record_new_signer(path_ / "signers" / name, key);
  toml::table table = toml::parse_file(get_config_path(format_replica_name(predecessor.id)).string());
  for (const char* address_key : {"peer_listen_address", "client_listen_address", "peer_addresses"})
    table.erase(address_key);
  merge_table(toml::table{{"replica", name},
                          {"data_directory", "../data/" + name},
                          {"signer_directory", "../signers/" + name},
                          {"trace_directory", "../traces/" + name},
                          {"monitoring_listen_address", addresses[2]}},
              table);
  create_new_file(get_config_path(name), format_table(table));
  return {id,
          predecessor.site,
          format_key_name(load_genesis(get_genesis_path()).origin, id),
          key.get_public_key(),
          addresses[0],
          addresses[1]};
}

ValidatorAddresses ClusterDirectory::load_validator_addresses() const {
  TomlReader file = TomlReader::load_file(get_config_path("validator"));
  return {file.get_string("listen_address"), file.get_string("metrics_address")};
}

}  // namespace lemark
