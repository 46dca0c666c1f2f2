#pragma once

// Options that several commands share. A command keeps them in a shared_ptr that its callback captures.

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cmath>
#include <filesystem>
#include <string>

#include "receipt/receipt.h"

namespace lemark {

Duration to_duration(double seconds);

// Where a command finds the ledger and its own key.
struct ConnectionOptions {
  std::filesystem::path directory;    // Holds genesis.toml and keys/<party>.pem.
  std::filesystem::path config_path;  // TOML with `genesis`, `key` and `name`; paths are relative to it.
  std::string party;                  // Overrides the party that the command would act as.
  double timeout_seconds = 30;
  std::filesystem::path passphrase_path;  // Overrides the config file's passphrase_file.

  Duration get_timeout() const { return to_duration(timeout_seconds); }
};

struct Identity {
  std::string name;
  SigningKey key;
};

// Adds an option that accepts `min_value` to `max_value`, and shows `value` as its default.
template <typename Value>
CLI::Option* add_bounded_option(CLI::App& command, const std::string& name, Value& value,
                                std::type_identity_t<Value> min_value, std::type_identity_t<Value> max_value,
                                const std::string& description) {
  // CLI::Range accepts NaN, because no comparison with it holds.
  const auto reject_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? "the value is not a number" : "";
  };
  return command.add_option(name, value, description)
      ->check(CLI::Range(min_value, max_value).description(""))
      ->check(reject_nan)
      ->capture_default_str();
}

// Adds --directory and --config, of which exactly one is required, --as, --timeout and --passphrase-file.
void add_connection_options(CLI::App& command, ConnectionOptions& options);
CLI::Option* add_passphrase_option(CLI::App& command, std::filesystem::path& passphrase_path);
void add_json_option(CLI::App& command, bool& use_json);
// Adds the required --currency, which accepts any letter case.
CLI::Option* add_currency_option(CLI::App& command, std::string& currency);
// Returns the command `name` that groups subcommands, such as `receipt`, and adds it on first use.
CLI::App& get_command_group(CLI::App& app, const std::string& name, const std::string& description);

// The config file's `history`, or else history.txt beside the genesis file. The file need not exist.
std::filesystem::path get_history_path(const ConnectionOptions& options);
// D/client-state, the config file's `state_directory`, or else the user's XDG state directory.
std::filesystem::path get_state_directory(const ConnectionOptions& options);
ConfigurationHistory load_configurations(const ConnectionOptions& options);
Configuration load_client_genesis(const ConnectionOptions& options);
// Whether the directory of --directory holds the key of `party`.
bool has_identity(const ConnectionOptions& options, std::string_view party);
// With --directory, loads the key of `default_party`. With --config, loads the identity that it names.
Identity load_identity(const ConnectionOptions& options, std::string_view default_party);

}  // namespace lemark
