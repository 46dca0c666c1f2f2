#include "crypto/key_file.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include <memory>

#include "common/error.h"
#include "common/file.h"

namespace lemark {
namespace {

constexpr size_t max_key_file_bytes = 16384;

using BioPointer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// Without a callback, OpenSSL prompts on the terminal for the passphrase of an encrypted key.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) { return -1; }

SigningKey parse_key_from_source(std::string_view pem, std::string_view source_name) {
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  const KeyPointer key(
      input ? PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_passphrase, nullptr) : nullptr,
      EVP_PKEY_free);
  KeySeed seed;
  size_t seed_size = seed.size();
  if (!key || EVP_PKEY_get_id(key.get()) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_private_key(key.get(), seed.data(), &seed_size) != 1) {
    ERR_clear_error();
    throw_error(ErrorCode::invalid_argument, "{} is not an unencrypted Ed25519 private key in PEM format",
                source_name);
  }
  return SigningKey(seed);
}

// True if the file and each directory above it permit that to other users.
bool is_world_readable(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const auto permits = [&](const std::filesystem::path& entry, perms permission) {
    return (status(entry, error).permissions() & permission) != perms::none && !error;
  };
  std::filesystem::path entry = canonical(path, error);
  if (error || !permits(entry, perms::others_read)) return false;
  while (entry.has_relative_path()) {
    entry = entry.parent_path();
    if (!permits(entry, perms::others_exec)) return false;
  }
  return true;
}

}  // namespace

SigningKey parse_signing_key(std::string_view pem) { return parse_key_from_source(pem, "the key"); }

std::string format_signing_key(const SigningKey& key) {
  const KeySeed seed = key.get_seed();
  const KeyPointer openssl_key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()), EVP_PKEY_free);
  const BioPointer output(BIO_new(BIO_s_mem()), BIO_free);
  const int status =
      PEM_write_bio_PrivateKey(output.get(), openssl_key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  LEMARK_CHECK(status == 1, "PEM_write_bio_PrivateKey returned {}", status);
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size};
}

SigningKey load_signing_key(const std::filesystem::path& path) {
  SigningKey key = parse_key_from_source(read_text_file(path, max_key_file_bytes), path.string());
  if (is_world_readable(path))
    fmt::print(stderr, "warning: every user can read the private key in {}; run chmod o-r on it\n",
               path.string());
  return key;
}

void save_signing_key(const std::filesystem::path& path, const SigningKey& key) {
  create_new_file(path, format_signing_key(key));
}

}  // namespace lemark
