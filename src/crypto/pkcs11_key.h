#pragma once

// Ed25519 keys on a PKCS#11 token. The PIN comes from the URI's pin-source, else from `pin_path`, else from
// the token's PIN pad or a prompt. If the token is removed, signing fails until it returns.

#include "crypto/pkcs11_uri.h"
#include "crypto/signature.h"

namespace lemark {

SigningKey open_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path);
// The key cannot be exported. Throws if the token has a key with the URI's `object` or `id`.
SigningKey generate_token_key(const Pkcs11Uri& uri, const std::filesystem::path& pin_path);

}  // namespace lemark
