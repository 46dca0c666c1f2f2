#include "crypto/key_file.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>

#include <memory>

#include "common/error.h"
#include "common/file.h"
#include "crypto/passphrase.h"
#include "crypto/pkcs11_key.h"

namespace lemark {
namespace {

constexpr size_t max_key_file_bytes = 16384;
// Of PBKDF2 with HMAC-SHA-256. OpenSSL's default of 2,048 hardly slows the guessing of a passphrase.
constexpr int key_derivation_iteration_count = 600'000;

using BioPointer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

std::optional<SigningKey> decode_key(std::string_view pem, std::string passphrase) {
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  // With a passphrase, even an empty one, OpenSSL does not prompt on the terminal.
  const KeyPointer key(
      input ? PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, passphrase.data()) : nullptr,
      EVP_PKEY_free);
  KeySeed seed;
  size_t seed_size = seed.size();
  if (!key || EVP_PKEY_get_id(key.get()) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_private_key(key.get(), seed.data(), &seed_size) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  return SigningKey(seed);
}

SigningKey parse_unencrypted_key(std::string_view pem, std::string_view source_name) {
  if (auto key = decode_key(pem, "")) return *key;
  throw_error(ErrorCode::invalid_argument, "{} is not an unencrypted Ed25519 private key in PEM format",
              source_name);
}

SigningKey parse_unencrypted_file(std::string_view pem, const std::filesystem::path& path) {
  SigningKey key = parse_unencrypted_key(pem, path.string());
  warn_if_world_readable(path, "private key");
  return key;
}

std::string encode_key(const SigningKey& key, std::string_view passphrase) {
  const KeySeed seed = key.get_seed();
  const KeyPointer openssl_key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  const std::unique_ptr<PKCS8_PRIV_KEY_INFO, decltype(&PKCS8_PRIV_KEY_INFO_free)> key_info(
      EVP_PKEY2PKCS8(openssl_key.get()), PKCS8_PRIV_KEY_INFO_free);
  const BioPointer output(BIO_new(BIO_s_mem()), BIO_free);
  int status = 0;
  if (passphrase.empty()) {
    status = PEM_write_bio_PKCS8_PRIV_KEY_INFO(output.get(), key_info.get());
  } else {
    const std::unique_ptr<X509_SIG, decltype(&X509_SIG_free)> encrypted_info(
        PKCS8_encrypt(-1, EVP_aes_256_cbc(), passphrase.data(), static_cast<int>(passphrase.size()), nullptr,
                      16, key_derivation_iteration_count, key_info.get()),
        X509_SIG_free);
    status = encrypted_info ? PEM_write_bio_PKCS8(output.get(), encrypted_info.get()) : 0;
  }
  LEMARK_CHECK(status == 1, "encoding a PKCS#8 key returned {}", status);
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

}  // namespace

SigningKey parse_signing_key(std::string_view pem) { return parse_unencrypted_key(pem, "the key"); }

std::string format_signing_key(const SigningKey& key) { return encode_key(key, {}); }

SigningKey load_signing_key(const std::filesystem::path& source,
                            const std::filesystem::path& passphrase_path) {
  if (is_pkcs11_uri(source.native())) return open_token_key(Pkcs11Uri(source), passphrase_path);
  const std::string pem = read_text_file(source, max_key_file_bytes);
  if (pem.find("-----BEGIN ENCRYPTED PRIVATE KEY-----") == std::string::npos)
    return parse_unencrypted_file(pem, source);
  if (auto key = decode_key(pem, read_passphrase(passphrase_path, "passphrase of " + source.string())))
    return *key;
  throw_error(ErrorCode::invalid_argument, "the passphrase of {} is wrong, or it is not an Ed25519 key",
              source.string());
}

SigningKey load_unencrypted_key(const std::filesystem::path& path) {
  if (is_pkcs11_uri(path.native()))
    throw_error(ErrorCode::invalid_argument, "the key of a replica or validator must be a file, not a URI");
  return parse_unencrypted_file(read_text_file(path, max_key_file_bytes), path);
}

void save_signing_key(const std::filesystem::path& path, const SigningKey& key, std::string_view passphrase) {
  create_new_file(path, encode_key(key, passphrase));
}

}  // namespace lemark
