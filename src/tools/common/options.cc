#include "tools/common/options.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <mutex>

#include "common/toml_reader.h"
#include "crypto/key_file.h"
#include "crypto/pkcs11_uri.h"

namespace lemark {
namespace {

struct ClientConfig {
  std::filesystem::path genesis_path;
  std::filesystem::path key_source;  // A file or a PKCS#11 URI.
  std::string name;
  std::filesystem::path history_path;
  std::filesystem::path state_directory;
  std::filesystem::path passphrase_path;
};

ClientConfig load_client_config(const std::filesystem::path& path) {
  TomlReader table = TomlReader::load_file(path);
  ClientConfig config{path.parent_path() / table.get_string("genesis"),
                      table.get_string("key"),
                      table.get_string("name"),
                      {}};
  if (!is_pkcs11_uri(config.key_source.native())) config.key_source = path.parent_path() / config.key_source;
  if (table.has_key("passphrase_file"))
    config.passphrase_path = path.parent_path() / table.get_string("passphrase_file");
  config.history_path = table.has_key("history") ? path.parent_path() / table.get_string("history")
                                                 : get_default_history_path(config.genesis_path);
  if (table.has_key("state_directory"))
    config.state_directory = path.parent_path() / table.get_string("state_directory");
  table.reject_unknown_keys();
  return config;
}

std::filesystem::path get_key_path(const ConnectionOptions& options, std::string_view party) {
  return options.directory / "keys" / fmt::format("{}.pem", party);
}

// Some commands need their identity several times, and must prompt only once.
SigningKey load_key_once(const std::filesystem::path& source, const std::filesystem::path& passphrase_path) {
  static std::mutex mutex;
  // It is never destroyed, since a PKCS#11 module may have run its own exit handlers by then.
  static auto& keys = *new std::map<std::filesystem::path, SigningKey>;
  const std::lock_guard lock(mutex);
  if (const auto position = keys.find(source); position != keys.end()) return position->second;
  return keys.emplace(source, load_signing_key(source, passphrase_path)).first->second;
}

}  // namespace

Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  CLI::App* group = command.add_option_group("Ledger", "Where the genesis file and the key are");
  group->add_option("--directory", options.directory, "Cluster directory with genesis.toml and keys/")
      ->check(CLI::ExistingDirectory);
  CLI::Option* config =
      group->add_option("--config", options.config_path, "TOML file with the fields genesis, key and name")
          ->check(CLI::ExistingFile);
  group->require_option(1);
  command.add_option("--as", options.party, "With --directory, the party whose key is used")
      ->excludes(config);
  add_bounded_option(command, "--timeout", options.timeout_seconds, 0.001, 86400.0,
                     "Seconds for which a request is retried");
  add_passphrase_option(command, options.passphrase_path);
}

CLI::Option* add_passphrase_option(CLI::App& command, std::filesystem::path& passphrase_path) {
  return command
      .add_option("--passphrase-file", passphrase_path,
                  "Holds the key's passphrase or PIN, instead of a prompt")
      ->type_name("FILE");
}

void add_json_option(CLI::App& command, bool& use_json) {
  command.add_flag("--json", use_json, "Print the result as JSON");
}

CLI::Option* add_currency_option(CLI::App& command, std::string& currency) {
  return command.add_option("--currency", currency, "ISO 4217 code, such as EUR")
      ->required()
      ->transform([](const std::string& code) { return boost::to_upper_copy(code, std::locale::classic()); });
}

CLI::App& get_command_group(CLI::App& app, const std::string& name, const std::string& description) {
  const auto matches = app.get_subcommands([&](CLI::App* command) { return command->check_name(name); });
  return matches.empty() ? *app.add_subcommand(name, description)->require_subcommand(1) : *matches.front();
}

std::filesystem::path get_history_path(const ConnectionOptions& options) {
  return options.config_path.empty() ? get_default_history_path(options.directory / "genesis.toml")
                                     : load_client_config(options.config_path).history_path;
}

std::filesystem::path get_state_directory(const ConnectionOptions& options) {
  if (options.config_path.empty()) return options.directory / "client-state";
  if (auto path = load_client_config(options.config_path).state_directory; !path.empty()) return path;
  for (const auto& [name, suffix] :
       {std::pair("XDG_STATE_HOME", "lemark"), {"HOME", ".local/state/lemark"}}) {
    const char* value = std::getenv(name);
    if (value != nullptr && *value == '/') return std::filesystem::path(value) / suffix;
  }
  throw_error(ErrorCode::not_found, "{} has no state_directory, and HOME is not set",
              options.config_path.string());
}

Configuration load_client_genesis(const ConnectionOptions& options) {
  return load_genesis(options.config_path.empty() ? options.directory / "genesis.toml"
                                                  : load_client_config(options.config_path).genesis_path);
}

ConfigurationHistory load_configurations(const ConnectionOptions& options) {
  return load_optional_history(load_client_genesis(options), get_history_path(options));
}

bool has_identity(const ConnectionOptions& options, std::string_view party) {
  return std::filesystem::exists(get_key_path(options, party));
}

Identity load_identity(const ConnectionOptions& options, std::string_view default_party) {
  if (!options.config_path.empty()) {
    const ClientConfig config = load_client_config(options.config_path);
    return {config.name,
            load_key_once(config.key_source, options.passphrase_path.empty() ? config.passphrase_path
                                                                             : options.passphrase_path)};
  }
  const std::string party(options.party.empty() ? default_party : options.party);
  validate_party_name("party", party);
  const auto key_path = get_key_path(options, party);
  if (!has_identity(options, party)) {
    throw_error(ErrorCode::not_found, "no key for '{}': {} does not exist", party, key_path.string());
  }
  return {party, load_key_once(key_path, options.passphrase_path)};
}

}  // namespace lemark
