#include <absl/strings/ascii.h>

#include "common/file.h"
#include "crypto/key_file.h"
#include "crypto/passphrase.h"
#include "crypto/pkcs11_key.h"
#include "presentation/formats.h"
#include "receipt/record_toml.h"
#include "signer/signer.h"
#include "signer/volatile_record.h"
#include "tools/common/options.h"
#include "tools/governance/commands.h"

namespace lemark {
namespace {

constexpr size_t short_message_bytes = 1024;
// Members and governors sign proposals, which contain the whole configuration. This covers about 500 members.
constexpr size_t proposal_message_bytes = size_t{64} << 10;

struct KeygenOptions {
  std::string name;
  std::filesystem::path private_path;  // A key file, a PKCS#11 URI, or a replica's signer directory.
  std::filesystem::path passphrase_path;
  bool encrypts_key = false;
  bool uses_existing_key = false;
  std::filesystem::path output_path;
  std::string bic;
  ReplicaRecord replica;
};

void write_public_file(const KeygenOptions& options, const Configuration& records) {
  create_new_file(options.output_path, "version = 1\n" + format_record_tables(records), public_file_mode);
}

void print_next_step(const KeygenOptions& options) {
  fmt::print("Send {} to whoever assembles genesis or proposes the change.\n", options.output_path.string());
}

// The public file comes first, so that a path that cannot be written leaves no key behind.
void write_key_pair(const KeygenOptions& options, const Configuration& records,
                    const std::function<void()>& save_private_key) {
  write_public_file(options, records);
  try {
    save_private_key();
  } catch (const Error&) {
    std::filesystem::remove(options.output_path);
    throw;
  }
  fmt::print("Keep {} private. ", options.private_path.string());
  print_next_step(options);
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
Configuration create_party_records(const KeygenOptions& options,
                                   std::vector<PartyRecord> Configuration::*parties, const SigningKey& key) {
  Configuration records;
  if (parties == nullptr) {
    records.members.push_back({options.name, absl::AsciiStrToUpper(options.bic), key.get_public_key()});
  } else {
    (records.*parties).push_back({options.name, key.get_public_key()});
  }
  return records;
}

// Tokens limit the input of CKM_EDDSA, and a key that cannot sign must be refused before a rotation.
void check_test_signature(const SigningKey& key, size_t message_bytes) {
  Bytes message = to_bytes(to_byte_view("lemark/key-test/v1"));
  message.resize(message_bytes);
  const std::string failure = describe_failure([&] { key.sign_message(message); });
  if (!failure.empty())
    throw_error(ErrorCode::unavailable, "this role needs signatures of messages of {} bytes, but {}",
                message_bytes, failure);
}

SigningKey generate_key_on_token(const KeygenOptions& options, size_t message_bytes) {
  const Pkcs11Uri uri(options.private_path);
  if (options.encrypts_key)
    throw_error(ErrorCode::invalid_argument, "--encrypt requires a key file, not a URI");
  // The public file can only follow the key, so a path that cannot be written must fail now.
  write_public_file(options, {});
  std::filesystem::remove(options.output_path);
  return generate_token_key(uri, options.passphrase_path,
                            [&](const SigningKey& key) { check_test_signature(key, message_bytes); });
}

void generate_party_key(const KeygenOptions& options, std::vector<PartyRecord> Configuration::*parties) {
  validate_party_name("name", options.name);
  if (!options.bic.empty()) validate_bic(options.name, options.bic);
  const bool is_on_token = is_pkcs11_uri(options.private_path.native());
  if (is_on_token && parties == &Configuration::validators)
    throw_error(ErrorCode::invalid_argument, "the key of a validator must be a file, not a URI");
  if (options.uses_existing_key || is_on_token) {
    const bool signs_proposals = parties == nullptr || parties == &Configuration::governors;
    const size_t message_bytes = signs_proposals ? proposal_message_bytes : short_message_bytes;
    const SigningKey key = options.uses_existing_key
                               ? load_signing_key(options.private_path, options.passphrase_path)
                               : generate_key_on_token(options, message_bytes);
    if (options.uses_existing_key) check_test_signature(key, message_bytes);
    write_public_file(options, create_party_records(options, parties, key));
    return print_next_step(options);
  }
  std::string passphrase;
  if (options.encrypts_key || !options.passphrase_path.empty()) {
    passphrase = read_passphrase(options.passphrase_path, "passphrase of " + options.private_path.string(),
                                 PassphraseUse::new_key);
  }
  const SigningKey key = SigningKey::generate_key();
  write_key_pair(options, create_party_records(options, parties, key),
                 [&] { save_signing_key(options.private_path, key, passphrase); });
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
  CLI::Option* key = command.add_option("--key", options->private_path, "The private key file to create");
  key->required();
  if (parties != &Configuration::validators) {
    key->description("The private key file to create, or the PKCS#11 URI of a key to create on a token");
    CLI::Option* encrypt = command.add_flag("--encrypt", options->encrypts_key,
                                            "Encrypt the key file, as --passphrase-file also does");
    add_passphrase_option(command, options->passphrase_path);
    command
        .add_flag("--existing", options->uses_existing_key,
                  "Only write the public file of the existing --key")
        ->excludes(encrypt);
  }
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
