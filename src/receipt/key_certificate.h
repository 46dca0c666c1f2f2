#pragma once

// The offline proof of a delegated key's rights. That the key was not yet revoked follows from the receipt of
// the request that it has signed or approved.

#include <functional>

#include "operations/key_grant.h"
#include "receipt/configuration_history.h"
#include "receipt/leaf.h"

namespace lemark {

// The certificates of a signer, an approver, and the administrator of each.
constexpr size_t max_key_certificate_count = 4;

Bytes encode_key_statement(std::string_view origin, std::string_view member, const KeyGrant& grant);
// Throws Error(invalid_argument) if `grant` is invalid.
KeyCertificate issue_key_certificate(std::string_view origin, std::string_view member, KeyGrant grant,
                                     const SigningKey& issuer);

// Whether `public_key` has signed encode_statement(origin) for the ledger of `history`. The origins differ in
// a drill, which keeps the earlier entries of production.
bool is_signed_for_ledger(const ConfigurationHistory& history, const PublicKey& public_key,
                          const Signature& signature,
                          const std::function<Bytes(std::string_view origin)>& encode_statement);

// Shows that a certificate is the one grant that the ledger has for its key. Its signature does not: a
// revoked administrator can still sign another.
struct KeyAdditionProof {
  Bytes receipt_text;
  KeyAddition addition;

  static auto tie_fields(auto& self) { return std::tie(self.receipt_text, self.addition); }
};

// Throws Error(bad_signature) unless `leaf` is an applied add_key of `member`, with the payload `addition`.
void verify_key_addition(const Leaf& leaf, std::string_view member, const KeyAddition& addition);

// How a key derives its rights from a configuration.
struct KeyChain {
  PublicKey public_key{};
  // That of the key, and then that of its administrator. Empty for a configuration key.
  std::vector<KeyCertificate> certificates;
  uint64_t configuration_number = 0;  // The latest in which the last issuer, or the key, is the member's.

  const KeyGrant* find_grant() const { return certificates.empty() ? nullptr : &certificates.front().grant; }
};

// Throws Error(bad_signature) unless `key` is the member's in some configuration, or `certificates` lead from
// such a key to a grant of `role` for it.
KeyChain verify_key_chain(const ConfigurationHistory& history, std::string_view member, const PublicKey& key,
                          KeyRole role, std::span<const KeyCertificate> certificates);

}  // namespace lemark
