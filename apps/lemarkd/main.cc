#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "common/file.h"
#include "common/standard_output.h"
#include "receipt/weak_keys.h"
#include "server/certificate_source.h"
#include "server/daemon.h"
#include "server/removed_replica.h"
#include "startup/directory_identity.h"
#include "startup/history_config.h"

// jemalloc returns an arena's free pages only when a thread uses that arena again. With many mostly idle
// threads, the resident size would keep rising without this (journal/duplicate-window.md). By default it also
// returns a block of 8 MiB or more at once, so each snapshot would fault its buffers in again.
// NOLINTNEXTLINE(*-non-const-global-variables)
const char* malloc_conf = "background_thread:true,oversize_threshold:0";

namespace lemark {
namespace {

void check_config(const ServerConfig& config) {
  const SigningKey key = load_replica_key(config);
  verify_directory_identities(config, key.get_public_key());
  const CertificateSource certificate(config, key);
  reject_weak_keys(config.replica.configuration_history->get_latest());
  fmt::print("The config of {} is valid.\n", format_replica_name(config.replica.id));
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("One replica of a Lemark ledger. Without a subcommand, it runs until SIGTERM.", "lemarkd");
  app.set_version_flag("--version", LEMARK_VERSION);
  app.require_subcommand(0, 1)->fallthrough();
  std::filesystem::path config_path = "/etc/lemark/lemarkd.toml";
  app.add_option("--config", config_path, "TOML config file")->capture_default_str();
  app.add_subcommand("check", "Check the config, the key, the directories and the certificate");
  std::string archive_location;
  CLI::App* adopt_command = app.add_subcommand(
      "adopt-archive",
      "Accept a new or emptied archive at a configured location. The replica may be running");
  adopt_command->add_option("location", archive_location, "The archive's directory or URL")->required();
  CLI11_PARSE(app, argument_count, arguments);

  if (app.get_subcommands().empty()) finish_removal(load_membership_config(config_path));
  const ServerConfig config = load_server_config(config_path);
  if (app.get_subcommands().empty()) run_daemon(config);
  if (adopt_command->parsed()) {
    adopt_configured_archive(config.replica, archive_location);
    fmt::print("{} now counts the archive at {} as a copy.\n", format_replica_name(config.replica.id),
               archive_location);
    return 0;
  }
  check_config(config);
  return 0;
}

}  // namespace
}  // namespace lemark

int main(int argument_count, char** arguments) {
  lemark::set_private_umask();
  try {
    return lemark::finish_standard_output("lemarkd", lemark::run_command(argument_count, arguments));
  } catch (const std::exception& error) {
    fmt::print(stderr, "lemarkd: error: {}\n", error.what());
    return 1;
  }
}
