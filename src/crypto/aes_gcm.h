#pragma once

#include "common/bytes.h"

namespace lemark {

// AES-128-GCM with one library call per message. OpenSSL's EVP interface needs six, whose parameter lookups
// cost several times as much as the encryption of a kilobyte. Const methods are thread-safe.
class AesGcmKey {
 public:
  static constexpr size_t key_bytes = 16;
  static constexpr size_t tag_bytes = 16;
  using Nonce = std::array<uint8_t, 12>;

  // The other methods require it.
  static bool is_cpu_supported();

  explicit AesGcmKey(std::span<const uint8_t, key_bytes> key);
  AesGcmKey(const AesGcmKey&) = default;
  AesGcmKey& operator=(const AesGcmKey&) = default;
  ~AesGcmKey();

  // Encrypts `message` in place, except for its last tag_bytes bytes, which receive the tag.
  void encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<uint8_t> message) const;
  // `plaintext` is tag_bytes shorter than `message`. Unless the result is true, it must not be used.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView message,
                                     std::span<uint8_t> plaintext) const;

 private:
  alignas(64) std::array<uint8_t, 1024> expanded_key_{};
};

}  // namespace lemark
