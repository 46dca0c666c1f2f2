#include "common/error.h"
#include "common/file.h"
#include "server/daemon.h"
#include "tls/pkcs12.h"
#include "tools/operations/commands.h"

namespace lemark {
namespace {

// Java requires one. As for tls-key.pem, only the file's mode protects the key.
constexpr const char* key_store_password = "lemark";
// It leaves room for a replica whose clock is behind.
constexpr std::chrono::hours exported_session_lifetime = max_session_lifetime / 2;

struct TlsOptions {
  ConnectionOptions connection;
  std::filesystem::path replica_config_path;
  std::filesystem::path output_directory;
  unsigned lifetime_days = default_server_certificate_lifetime.count();
};

void write_identity(const std::filesystem::path& directory, const TlsIdentity& identity) {
  std::filesystem::create_directories(directory);
  replace_file(directory / "tls-key.pem", identity.private_key_pem);
  replace_file(directory / "certificate.pem", identity.certificate_pem, public_file_mode);
}

void run_export(const TlsOptions& options) {
  if (options.connection.config_path.empty() && options.connection.party.empty()) {
    throw_error(ErrorCode::invalid_argument, "--directory requires --as");
  }
  const ConfigurationHistory history = load_configurations(options.connection);
  const std::vector<ReplicaRecord>& replicas = history.get_latest().replicas;
  const SigningKey key = load_identity(options.connection, "").key;
  const TlsIdentity identity = create_party_identity(key, exported_session_lifetime);
  write_identity(options.output_directory, identity);
  replace_file(options.output_directory / "identity.p12", format_pkcs12(identity, key_store_password));
  std::string anchors;
  for (const ReplicaRecord& replica : replicas) anchors += create_trust_anchor(replica.public_key);
  replace_file(options.output_directory / "ca.pem", anchors, public_file_mode);
  fmt::print(
      "Wrote ca.pem, certificate.pem and tls-key.pem, which is {4}.\n"
      "For Java, identity.p12 holds the last two, with the password {3}. For example:\n"
      "grpcurl -cacert {0}/ca.pem -cert {0}/certificate.pem -key {0}/tls-key.pem -authority {1} {2} list\n",
      options.output_directory.string(), tls_server_name, replicas.front().client_address, key_store_password,
      key.is_external()
          ? fmt::format("a session key that expires in {} hours", exported_session_lifetime.count())
          : "the party's private key");
}

void run_issue(const TlsOptions& options) {
  const SigningKey key = load_replica_key(load_server_config(options.replica_config_path));
  write_identity(options.output_directory,
                 issue_server_identity(key, std::chrono::days(options.lifetime_days)));
  fmt::print("Wrote certificate.pem and tls-key.pem to {}, valid for {} days\n",
             options.output_directory.string(), options.lifetime_days);
}

}  // namespace

void add_tls_commands(CLI::App& app) {
  constexpr unsigned max_lifetime_days = 3650;
  CLI::App& group = get_command_group(app, "tls", "Write TLS certificates for the keys of the ledger");
  const auto options = std::make_shared<TlsOptions>();

  CLI::App& export_command =
      *group.add_subcommand("export", "Write the PEM files that a generic gRPC client needs");
  add_connection_options(export_command, options->connection);
  export_command.callback([options] { run_export(*options); });

  CLI::App& issue_command =
      *group.add_subcommand("issue", "Issue a replica's client-facing certificate, on the replica's host");
  issue_command.add_option("--replica-config", options->replica_config_path, "The config file of lemarkd")
      ->required();
  add_bounded_option(issue_command, "--days", options->lifetime_days, 1U, max_lifetime_days,
                     "Lifetime of the certificate");
  issue_command.callback([options] { run_issue(*options); });

  for (CLI::App* command : {&export_command, &issue_command}) {
    command->add_option("--output", options->output_directory, "The directory to write to")->required();
  }
}

}  // namespace lemark
