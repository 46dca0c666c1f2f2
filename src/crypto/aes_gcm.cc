#include "crypto/aes_gcm.h"

#include <sodium.h>

#include "common/error.h"

#ifdef __x86_64__
#include "crypto/ipsec_manager.h"
#endif

namespace lemark {

AesGcmKey::~AesGcmKey() { sodium_memzero(expanded_key_.data(), expanded_key_.size()); }

#ifdef __x86_64__
namespace {

// These functions read only its function pointers. Never freed, because threads may outlive main.
const IMB_MGR* get_gcm_manager() {
  static const IMB_MGR* const manager = create_job_manager().release();
  return manager;
}

const gcm_key_data* to_key_data(const uint8_t* bytes) { return reinterpret_cast<const gcm_key_data*>(bytes); }

}  // namespace

bool AesGcmKey::is_cpu_supported() { return is_ipsec_library_supported(); }

AesGcmKey::AesGcmKey(std::span<const uint8_t, key_bytes> key) {
  static_assert(sizeof(gcm_key_data) <= sizeof expanded_key_ && alignof(gcm_key_data) <= alignof(AesGcmKey));
  IMB_AES128_GCM_PRE(get_gcm_manager(), key.data(), reinterpret_cast<gcm_key_data*>(expanded_key_.data()));
}

void AesGcmKey::encrypt_message(const Nonce& nonce, ByteView associated_data,
                                std::span<uint8_t> message) const {
  LEMARK_CHECK(message.size() >= tag_bytes, "the message has {} bytes", message.size());
  const size_t size = message.size() - tag_bytes;
  gcm_context_data context;  // NOLINT(*-member-init)
  IMB_AES128_GCM_ENC(get_gcm_manager(), to_key_data(expanded_key_.data()), &context, message.data(),
                     message.data(), size, nonce.data(), associated_data.data(), associated_data.size(),
                     &message[size], tag_bytes);
}

bool AesGcmKey::decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView message,
                                std::span<uint8_t> plaintext) const {
  LEMARK_CHECK(message.size() == plaintext.size() + tag_bytes, "the message has {} bytes", message.size());
  const ByteView received_tag = message.last(tag_bytes);
  // It differs from the received tag if the library refuses its arguments, and so writes nothing.
  std::array<uint8_t, tag_bytes> tag{static_cast<uint8_t>(~received_tag[0])};
  gcm_context_data context;  // NOLINT(*-member-init)
  IMB_AES128_GCM_DEC(get_gcm_manager(), to_key_data(expanded_key_.data()), &context, plaintext.data(),
                     message.data(), plaintext.size(), nonce.data(), associated_data.data(),
                     associated_data.size(), tag.data(), tag_bytes);
  return crypto_verify_16(tag.data(), received_tag.data()) == 0;
}
#else
bool AesGcmKey::is_cpu_supported() { return false; }

AesGcmKey::AesGcmKey(std::span<const uint8_t, key_bytes>) {
  LEMARK_CHECK(is_cpu_supported(), "AesGcmKey requires an x86-64 CPU");
}

void AesGcmKey::encrypt_message(const Nonce&, ByteView, std::span<uint8_t>) const { std::abort(); }

bool AesGcmKey::decrypt_message(const Nonce&, ByteView, ByteView, std::span<uint8_t>) const { std::abort(); }
#endif

}  // namespace lemark
