#include "transport/tls_context.h"

namespace lemark {

asio::ssl::context create_tls_context(const SigningKey& key) {
  const TlsIdentity identity = create_party_identity(key);
  asio::ssl::context context(asio::ssl::context::tlsv13);
  context.use_certificate(asio::buffer(identity.certificate_pem), asio::ssl::context::pem);
  context.use_private_key(asio::buffer(identity.private_key_pem), asio::ssl::context::pem);
  SSL_CTX_set_verify(context.native_handle(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     [](int /*is_trusted*/, X509_STORE_CTX* /*chain*/) { return 1; });
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_ciphersuites(context.native_handle(), "TLS_AES_128_GCM_SHA256");
  return context;
}

}  // namespace lemark
