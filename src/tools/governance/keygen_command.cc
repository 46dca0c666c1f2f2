#include <absl/strings/ascii.h>

#include "common/file.h"
#include "crypto/key_file.h"
#include "presentation/formats.h"
#include "receipt/record_toml.h"
#include "signer/signer.h"
#include "signer/volatile_record.h"
#include "tools/governance/commands.h"

namespace lemark {
namespace {

struct KeygenOptions {
  std::string name;
  std::filesystem::path private_path;  // A key file, or a replica's signer directory.
  std::filesystem::path output_path;
  std::string bic;
  ReplicaRecord replica;
};

// The public file comes first, so that a path that cannot be written leaves no key behind.
void write_key_pair(const KeygenOptions& options, const Configuration& records,
                    const std::function<void()>& save_private_key) {
  create_new_file(options.output_path, "version = 1\n" + format_record_tables(records), public_file_mode);
  try {
    save_private_key();
  } catch (const Error&) {
    std::filesystem::remove(options.output_path);
    throw;
  }
  fmt::print("Keep {} private. Send {} to whoever assembles genesis or proposes the change.\n",
             options.private_path.string(), options.output_path.string());
}

void generate_replica_key(const KeygenOptions& options) {
  const SigningKey key = SigningKey::generate_key();
  Configuration records;
  ReplicaRecord& replica = records.replicas.emplace_back(options.replica);
  replica.id = parse_replica_name(options.name);
  replica.key_name = format_key_name(replica.site, replica.id);
  replica.public_key = key.get_public_key();
  validate_replica_record(replica);
  write_key_pair(options, records,
                 [&] { Signer::initialize_directory(get_posix_file_system(), options.private_path, key); });
  record_new_signer(options.private_path, key);
}

// `parties` is null for a member.
void generate_party_key(const KeygenOptions& options, std::vector<PartyRecord> Configuration::*parties) {
  validate_party_name("name", options.name);
  if (!options.bic.empty()) validate_bic(options.name, options.bic);
  const SigningKey key = SigningKey::generate_key();
  Configuration records;
  if (parties == nullptr) {
    records.members.push_back({options.name, absl::AsciiStrToUpper(options.bic), key.get_public_key()});
  } else {
    (records.*parties).push_back({options.name, key.get_public_key()});
  }
  write_key_pair(options, records, [&] { save_signing_key(options.private_path, key); });
}

CLI::App& add_role_command(CLI::App& keygen, const std::string& role, KeygenOptions& options) {
  CLI::App& command = *keygen.add_subcommand(role, fmt::format("Generate the key of one {}", role));
  command
      .add_option("--name", options.name,
                  role == "replica" ? "An unused ID from r0 to r63" : "The party's name")
      ->required();
  command.add_option("--output", options.output_path, "The public file to create")->required();
  return command;
}

CLI::App& add_party_command(CLI::App& keygen, const std::string& role,
                            std::vector<PartyRecord> Configuration::*parties,
                            const std::shared_ptr<KeygenOptions>& options) {
  CLI::App& command = add_role_command(keygen, role, *options);
  command.add_option("--key", options->private_path, "The private key file to create")->required();
  return *command.callback([options, parties] { generate_party_key(*options, parties); });
}

}  // namespace

void add_keygen_command(CLI::App& parent) {
  auto options = std::make_shared<KeygenOptions>();
  CLI::App& keygen = get_command_group(parent, "keygen", "Generate a private key and its public file");
  CLI::App& replica = add_role_command(keygen, "replica", *options);
  replica
      .add_option("--signer-directory", options->private_path,
                  "The directory to create for the key and the signer state")
      ->required();
  replica.add_option("--site", options->replica.site, "The name of the replica's site")->required();
  replica.add_option("--peer-address", options->replica.peer_address, "host:port for other replicas")
      ->required();
  replica.add_option("--client-address", options->replica.client_address, "host:port for clients")
      ->required();
  replica.callback([options] { generate_replica_key(*options); });

  add_party_command(keygen, "member", nullptr, options)
      .add_option("--bic", options->bic, "The member's BIC, for ISO 20022 files");
  add_party_command(keygen, "governor", &Configuration::governors, options);
  add_party_command(keygen, "auditor", &Configuration::auditors, options);
  add_party_command(keygen, "operator", &Configuration::operators, options);
  add_party_command(keygen, "validator", &Configuration::validators, options);
}

}  // namespace lemark
