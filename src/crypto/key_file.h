#pragma once

// Ed25519 private keys as PKCS#8 PEM, which `openssl genpkey -algorithm ed25519` also writes.

#include <filesystem>
#include <string>
#include <string_view>

#include "crypto/signature.h"

namespace lemark {

SigningKey parse_signing_key(std::string_view pem);
std::string format_signing_key(const SigningKey& key);

// `source` is a PEM file, which may be encrypted, or a PKCS#11 URI. The passphrase or PIN comes from the
// URI's pin-source, else from the first line of `passphrase_path`, else from a prompt on the terminal.
SigningKey load_signing_key(const std::filesystem::path& source,
                            const std::filesystem::path& passphrase_path = {});
// For the keys of replicas and validators, which sign too often for a token and start unattended.
SigningKey load_unencrypted_key(const std::filesystem::path& path);
// Creates the file durably with mode 0600. Throws if it exists, so that no key is overwritten.
// The file is encrypted unless `passphrase` is empty.
void save_signing_key(const std::filesystem::path& path, const SigningKey& key,
                      std::string_view passphrase = {});

}  // namespace lemark
