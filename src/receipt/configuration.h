#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/types.h"
#include "crypto/hash.h"
#include "crypto/signature.h"

namespace lemark {

// Every party has one Ed25519 key, which signs for it and authenticates its TLS connections.
struct ReplicaRecord {
  ReplicaId id = 0;
  std::string site;
  std::string key_name;  // The name in the signed-note verifier key.
  PublicKey public_key{};
  std::string peer_address;    // host:port
  std::string client_address;  // host:port
  bool is_voter = true;        // False for a learner.

  bool operator==(const ReplicaRecord&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.site, self.key_name, self.public_key, self.peer_address,
                    self.client_address, self.is_voter);
  }
};

struct DebitCap {
  std::string currency;
  uint64_t amount_minor = 0;

  bool operator==(const DebitCap&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.currency, self.amount_minor); }
};

struct MemberRecord {
  std::string name;
  std::string bic;
  PublicKey public_key{};
  bool is_suspended = false;
  std::vector<DebitCap> debit_caps;  // One per settlement account.

  bool operator==(const MemberRecord&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.name, self.bic, self.public_key, self.is_suspended, self.debit_caps);
  }
};

// A governor, auditor, operator or validator.
struct PartyRecord {
  std::string name;
  PublicKey public_key{};

  bool operator==(const PartyRecord&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.name, self.public_key); }
};

struct CurrencyRecord {
  std::string code;
  uint8_t minor_digits = 2;

  bool operator==(const CurrencyRecord&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.code, self.minor_digits); }
};

// The parties and rules of a ledger. genesis.toml is configuration number 0.
struct Configuration {
  std::string origin;
  uint64_t number = 0;
  uint32_t rules_version = 1;
  uint64_t duplicate_window_seconds = uint64_t{5} * 24 * 3600;
  std::vector<CurrencyRecord> currencies;
  std::vector<ReplicaRecord> replicas;
  std::vector<MemberRecord> members;
  uint32_t governor_threshold = 1;
  std::vector<PartyRecord> governors;
  std::vector<PartyRecord> auditors;
  std::vector<PartyRecord> operators;
  std::vector<PartyRecord> validators;
  // `drill = true` of a genesis file: its reader takes part in a drill. It is neither encoded nor compared.
  bool expects_drill = false;

  // Each returns nullptr if there is no such record.
  const ReplicaRecord* find_replica(ReplicaId id) const;
  const MemberRecord* find_member(std::string_view name) const;
  const CurrencyRecord* find_currency(std::string_view code) const;
  ReplicaSet get_voters() const;
  ReplicaSet get_replica_set() const;  // Voters and learners.

  bool operator==(const Configuration& other) const;
  static auto tie_fields(auto& self) {
    return std::tie(self.origin, self.number, self.rules_version, self.duplicate_window_seconds,
                    self.currencies, self.replicas, self.members, self.governor_threshold, self.governors,
                    self.auditors, self.operators, self.validators);
  }
};

// Throws Error(invalid_argument) that names the offending field.
void validate_configuration(const Configuration& configuration);
void validate_replica_record(const ReplicaRecord& replica);
Digest compute_configuration_digest(const Configuration& configuration);

// The name of a member, governor, auditor, operator, validator or site: 1 to 32 letters, digits, '.',
// '_' or '-', starting with a letter or digit. `field_name` is for the error message.
void validate_party_name(std::string_view field_name, std::string_view name);
void validate_bic(std::string_view member_name, std::string_view bic);
// Three upper-case letters.
void validate_currency_code(std::string_view code);

Configuration load_genesis(const std::filesystem::path& path);
// `source_name` is for error messages.
Configuration parse_genesis(std::string_view text, std::string_view source_name = "genesis.toml");
std::string format_genesis(const Configuration& genesis);

// The signed-note key ID and verifier key, "name+<key ID in hex>+<base64 of 0x01 and the public key>".
using KeyId = std::array<uint8_t, 4>;
KeyId compute_key_id(const ReplicaRecord& replica);
std::string format_verifier_key(const ReplicaRecord& replica);
// Sets key_name and public_key of `replica`.
void parse_verifier_key(std::string_view text, ReplicaRecord& replica);
// The conventional key name, "<origin>/rN".
std::string format_key_name(std::string_view origin, ReplicaId id);

std::string format_replica_name(ReplicaId id);
ReplicaId parse_replica_name(std::string_view name);

}  // namespace lemark
