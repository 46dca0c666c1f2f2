#include "http2/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/bytes.h"
#include "tls/tls_session.h"

namespace lemark::http2 {
namespace {

constexpr std::array<uint8_t, 3> alpn_protocols = {2, 'h', '2'};

// Event loops may outlive main inside a handshake, so OpenSSL must not free its state at exit.
[[maybe_unused]] const int openssl_initialization_status =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

TlsContext create_context(const TlsIdentity& identity) {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  install_identity(*context, identity);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(),
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context.get(),
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_max_cert_list(context.get(), 16 << 10);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return context;
}

int verify_server_certificate(X509_STORE_CTX* store, void* /*argument*/) {
  const auto* ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto& issuer_key = *static_cast<const PublicKey*>(SSL_get_app_data(ssl));
  if (is_server_certificate_valid(*X509_STORE_CTX_get0_cert(store), issuer_key)) return 1;
  ERR_clear_error();
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

// A failed handshake makes a client retry, whereas an unknown key would fail its calls for good.
int verify_client_certificate(X509_STORE_CTX* store, void* /*argument*/) {
  X509& certificate = *X509_STORE_CTX_get0_cert(store);
  if (is_session_current(certificate) || !find_session_issuer(certificate)) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_HAS_EXPIRED);
  return 0;
}

int select_protocol(SSL* /*ssl*/, const uint8_t** selected, uint8_t* selected_size, const uint8_t* offered,
                    unsigned offered_size, void* /*argument*/) {
  const int result =
      SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, alpn_protocols.data(),
                            alpn_protocols.size(), offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

TlsContext create_client_context(const SigningKey& own_key) {
  TlsContext context = create_context(create_party_identity(own_key));
  SSL_CTX_set_alpn_protos(context.get(), alpn_protocols.data(), alpn_protocols.size());
  SSL_CTX_set_cert_verify_callback(context.get(), verify_server_certificate, nullptr);
  return context;
}

TlsContext create_server_context(const TlsIdentity& identity) {
  TlsContext context = create_context(identity);
  request_party_certificate(*context);
  SSL_CTX_set_alpn_select_cb(context.get(), select_protocol, nullptr);
  SSL_CTX_set_cert_verify_callback(context.get(), verify_client_certificate, nullptr);
  return context;
}

}  // namespace lemark::http2
