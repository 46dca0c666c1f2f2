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

  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.site, self.key_name, self.public_key, self.peer_address,
                    self.client_address, self.is_voter);
  }
};

struct DebitCap {
  std::string currency;
  uint64_t amount_minor = 0;

  static auto tie_fields(auto& self) { return std::tie(self.currency, self.amount_minor); }
};

struct MemberRecord {
  std::string name;
  std::string bic;
  PublicKey public_key{};
  bool is_suspended = false;
  std::vector<DebitCap> debit_caps;  // One per settlement account.

  static auto tie_fields(auto& self) {
    return std::tie(self.name, self.bic, self.public_key, self.is_suspended, self.debit_caps);
  }
};

// A governor, auditor, operator or validator.
struct PartyRecord {
  std::string name;
  PublicKey public_key{};

  static auto tie_fields(auto& self) { return std::tie(self.name, self.public_key); }
};

struct CurrencyRecord {
  std::string code;
  uint8_t minor_digits = 2;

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

  // Each returns nullptr if there is no such record.
  const ReplicaRecord* find_replica(ReplicaId id) const;
  const MemberRecord* find_member(std::string_view name) const;
  const CurrencyRecord* find_currency(std::string_view code) const;
  ReplicaSet get_voters() const;

  static auto tie_fields(auto& self) {
    return std::tie(self.origin, self.number, self.rules_version, self.duplicate_window_seconds,
                    self.currencies, self.replicas, self.members, self.governor_threshold, self.governors,
                    self.auditors, self.operators, self.validators);
  }
};

// Throws Error(invalid_argument) that names the offending field.
void validate_configuration(const Configuration& configuration);
Digest compute_configuration_digest(const Configuration& configuration);

Configuration load_genesis(const std::filesystem::path& path);
std::string format_genesis(const Configuration& genesis);

std::string format_replica_name(ReplicaId id);
ReplicaId parse_replica_name(std::string_view name);

}  // namespace lemark
