#pragma once

// X.509 certificates derived from the Ed25519 keys of a configuration. There is no shared CA:
//   - A client or a peer presents a self-signed certificate that holds its Ed25519 key. The handshake
//     proves possession of the key, and the other side looks the key up in the configuration.
//   - A client with an external key presents a session certificate instead: a short-lived one that its
//     Ed25519 key issued for a P-256 key in memory. Peers accept none.
//   - A gRPC server presents a P-256 certificate that its Ed25519 key issued. The client trusts one
//     anchor, which it builds from that public key.
// Functions throw Error(invalid_argument) on malformed PEM input.

#include <openssl/types.h>

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "crypto/signature.h"

namespace lemark {

// The DNS name in every server certificate. The issuer's key, not this name, identifies the server.
constexpr std::string_view tls_server_name = "server.lemark.invalid";
constexpr std::chrono::days default_server_certificate_lifetime{90};
constexpr std::chrono::hours default_session_lifetime{1};
// A server refuses a session certificate that stays valid for longer.
constexpr std::chrono::hours max_session_lifetime{24};

struct TlsIdentity {
  std::string certificate_pem;
  std::string private_key_pem;

  bool operator==(const TlsIdentity&) const = default;
};

// A self-signed certificate for `key` that never expires or, for an external key, a new key with a session
// certificate that expires after `session_lifetime`.
TlsIdentity create_party_identity(const SigningKey& key,
                                  std::chrono::seconds session_lifetime = default_session_lifetime);
// A new P-256 key with a certificate from `issuer_key` that expires after `lifetime`.
TlsIdentity issue_server_identity(const SigningKey& issuer_key,
                                  std::chrono::seconds lifetime = default_server_certificate_lifetime);
// A root certificate, in PEM, that accepts exactly the certificates that `issuer_key` issued.
std::string create_trust_anchor(const PublicKey& issuer_key);

// Returns the expiry time of the certificate. Throws Error(invalid_argument) unless `issuer_key`
// issued it, it has not expired, and it matches the private key.
std::chrono::sys_seconds verify_server_identity(const TlsIdentity& identity, const PublicKey& issuer_key);

// Whether `issuer_key` issued `certificate`, and it has not expired.
bool is_server_certificate_valid(X509& certificate, const PublicKey& issuer_key);

// Makes `context` present `identity`.
void install_identity(SSL_CTX& context, const TlsIdentity& identity);
// Makes a server's `context` list the issuer name of the parties' certificates.
void request_party_certificate(SSL_CTX& context);

// The key that issued `certificate`, if that is a session certificate with a valid signature.
std::optional<PublicKey> find_session_issuer(X509& certificate);
// Whether `certificate` expires after now, and within max_session_lifetime.
bool is_session_current(const X509& certificate);
// Negative if `certificate` has expired.
std::chrono::seconds get_remaining_lifetime(const X509& certificate);

// Both are empty if the certificate's key is not an Ed25519 key.
std::optional<PublicKey> get_certificate_key(const X509& certificate);
std::optional<PublicKey> parse_certificate_key(std::string_view certificate_pem);

}  // namespace lemark
