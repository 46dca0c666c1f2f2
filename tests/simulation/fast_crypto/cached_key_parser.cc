// OpenSSL 3.0 takes about 0.5 ms to decode a PEM key, which was 18% of a simulation. The linker option
// --wrap directs the calls here.

#include <openssl/pem.h>

#include <map>
#include <string>

// NOLINTBEGIN(readability-identifier-naming): the linker defines these names.
extern "C" EVP_PKEY* __real_PEM_read_bio_PrivateKey(BIO*, EVP_PKEY**, pem_password_cb*, void*);

// `input` is a memory BIO, and `output` is nullptr. Not thread-safe.
extern "C" EVP_PKEY* __wrap_PEM_read_bio_PrivateKey(BIO* input, EVP_PKEY** output, pem_password_cb* callback,
                                                    void* argument) {
  // Never destroyed, so that the keys stay reachable for the leak checker.
  static auto& keys = *new std::map<std::string, EVP_PKEY*>;
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(input, &text));
  EVP_PKEY*& key = keys[std::string(text, size)];
  if (key == nullptr) key = __real_PEM_read_bio_PrivateKey(input, output, callback, argument);
  if (key != nullptr) EVP_PKEY_up_ref(key);
  return key;
}
// NOLINTEND(readability-identifier-naming)
