#pragma once

// Ed25519 private keys as unencrypted PKCS#8 PEM, which `openssl genpkey -algorithm ed25519` also writes.

#include <filesystem>
#include <string>
#include <string_view>

#include "crypto/signature.h"

namespace lemark {

SigningKey parse_signing_key(std::string_view pem);
std::string format_signing_key(const SigningKey& key);

SigningKey load_signing_key(const std::filesystem::path& path);
// Creates the file durably with mode 0600. Throws if it exists, so that no key is overwritten.
void save_signing_key(const std::filesystem::path& path, const SigningKey& key);

}  // namespace lemark
