#include "tls/pkcs12.h"

#include <openssl/pkcs12.h>
#include <openssl/ssl.h>

#include <memory>

#include "common/error.h"

namespace lemark {

std::string format_pkcs12(const TlsIdentity& identity, const std::string& password) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  LEMARK_CHECK(context != nullptr, "SSL_CTX_new failed");
  install_identity(*context, identity);
  const std::unique_ptr<PKCS12, decltype(&PKCS12_free)> store(
      PKCS12_create(password.c_str(), "lemark", SSL_CTX_get0_privatekey(context.get()),
                    SSL_CTX_get0_certificate(context.get()), nullptr, 0, 0, 0, 0, 0),
      PKCS12_free);
  const int size = store ? i2d_PKCS12(store.get(), nullptr) : 0;
  LEMARK_CHECK(size > 0, "OpenSSL cannot encode a PKCS#12 file");
  std::string encoded(size, '\0');
  auto* output = reinterpret_cast<unsigned char*>(encoded.data());
  i2d_PKCS12(store.get(), &output);
  return encoded;
}

}  // namespace lemark
