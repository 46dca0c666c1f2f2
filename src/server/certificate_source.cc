#include "server/certificate_source.h"

#include <spdlog/spdlog.h>

#include "common/error.h"
#include "common/file.h"

namespace lemark {
namespace {

constexpr size_t max_pem_file_bytes = size_t{64} << 10;

}  // namespace

CertificateSource::CertificateSource(const ServerConfig& config, const SigningKey& key)
    : config_(config), key_(key) {
  try {
    load_identity();
  } catch (const Error& error) {
    throw_error(error.get_code(), "tls_certificate and tls_key: {}", error.what());
  }
}

bool CertificateSource::refresh_identity() {
  try {
    const bool has_changed = load_identity();
    last_error_.clear();
    return has_changed;
  } catch (const Error& error) {
    if (std::exchange(last_error_, error.what()) != error.what()) {
      spdlog::warn("keeping the previous TLS certificate: {}", error.what());
    }
    return false;
  }
}

bool CertificateSource::load_identity() {
  TlsIdentity identity;
  if (config_.tls_certificate_path.empty()) {
    if (expiry_time_ - default_server_certificate_lifetime * 2 / 3 > std::chrono::system_clock::now()) {
      return false;
    }
    identity = issue_server_identity(key_);
  } else {
    identity = {read_text_file(config_.tls_certificate_path, max_pem_file_bytes),
                read_text_file(config_.tls_key_path, max_pem_file_bytes)};
    if (identity == identity_ && !identity.certificate_pem.empty()) return false;
  }
  expiry_time_ = verify_server_identity(identity, key_.get_public_key());
  identity_ = std::move(identity);
  return true;
}

}  // namespace lemark
