#pragma once

#include "startup/server_config.h"
#include "tls/certificates.h"

namespace lemark {

// The client-facing TLS certificate: the files that the config names, or else one that the replica's
// key issues, and renews after a third of its lifetime. The arguments must outlive it.
class CertificateSource {
 public:
  // Throws an Error if the files are unusable.
  CertificateSource(const ServerConfig& config, const SigningKey& key);

  // Returns true if the identity changed. Unusable files are logged once, and change nothing.
  bool refresh_identity();
  const TlsIdentity& get_identity() const { return identity_; }
  std::chrono::sys_seconds get_expiry_time() const { return expiry_time_; }

 private:
  bool load_identity();

  const ServerConfig& config_;
  const SigningKey& key_;
  TlsIdentity identity_;
  std::chrono::sys_seconds expiry_time_;
  std::string last_error_;
};

}  // namespace lemark
