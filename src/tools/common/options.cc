#include "tools/common/options.h"

#include <toml++/toml.h>

#include "common/error.h"
#include "crypto/key_file.h"

namespace lemark {
namespace {

std::string read_config_field(const std::filesystem::path& path, std::string_view field_name) {
  try {
    if (auto value = toml::parse_file(path.string())[field_name].value<std::string>()) return *value;
  } catch (const toml::parse_error& error) {
    throw_error(ErrorCode::invalid_argument, "{}:{}: {}", path.string(), error.source().begin.line,
                error.description());
  }
  throw_error(ErrorCode::invalid_argument, "{} has no string field '{}'", path.string(), field_name);
}

std::filesystem::path read_config_path(const std::filesystem::path& path, std::string_view field_name) {
  return path.parent_path() / read_config_field(path, field_name);
}

}  // namespace

Duration ConnectionOptions::get_timeout() const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_seconds));
}

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  CLI::App* group = command.add_option_group("Ledger", "Where the genesis file and the key are");
  group->add_option("--directory", options.directory, "Cluster directory with genesis.toml and keys/")
      ->check(CLI::ExistingDirectory);
  group->add_option("--config", options.config_path, "TOML file with the fields genesis, key and name")
      ->check(CLI::ExistingFile);
  group->require_option(1);
  command.add_option("--timeout", options.timeout_seconds, "Seconds for which a request is retried")
      ->check(CLI::Range(0.001, 86400.0).description(""))
      ->capture_default_str();
}

void add_json_option(CLI::App& command, bool& use_json) {
  command.add_flag("--json", use_json, "Print the result as JSON");
}

CLI::App& get_command_group(CLI::App& app, const std::string& name, const std::string& description) {
  const auto matches = app.get_subcommands([&](CLI::App* command) { return command->check_name(name); });
  return matches.empty() ? *app.add_subcommand(name, description)->require_subcommand(1) : *matches.front();
}

ConfigurationHistory load_history(const ConnectionOptions& options) {
  return ConfigurationHistory(load_genesis(options.config_path.empty()
                                               ? options.directory / "genesis.toml"
                                               : read_config_path(options.config_path, "genesis")));
}

Identity load_identity(const ConnectionOptions& options, std::string_view default_party) {
  if (!options.config_path.empty()) {
    return {read_config_field(options.config_path, "name"),
            load_signing_key(read_config_path(options.config_path, "key"))};
  }
  const auto key_path = options.directory / "keys" / fmt::format("{}.pem", default_party);
  if (!std::filesystem::exists(key_path)) {
    throw_error(ErrorCode::not_found, "no key for '{}': {} does not exist", default_party, key_path.string());
  }
  return {std::string(default_party), load_signing_key(key_path)};
}

}  // namespace lemark
