#pragma once

// Ed25519 keys on a PKCS#11 token. The PIN comes from the URI's pin-source, else from `pin_path`, else from
// the token's PIN pad or a prompt. If the token is removed, signing fails until it returns.

#include <functional>

#include "crypto/pkcs11_uri.h"
#include "crypto/signature.h"

namespace lemark {

SigningKey open_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path);
// The key cannot be exported. Throws if the token has a key with the URI's `object` or `id`.
// If `check_key` throws, the new key is destroyed.
SigningKey generate_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path,
                              const std::function<void(const SigningKey&)>& check_key);

}  // namespace lemark
