#include "tls/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

#include "common/error.h"

namespace lemark {

// OpenSSL's memory BIO would copy every byte once more.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* read_size) {
      ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *read_size = std::min(size, input.size());
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return 0;
      }
      std::memcpy(data, input.data(), *read_size);
      input = input.subspan(*read_size);
      return 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* written_size) {
      Bytes& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      const ByteView bytes = to_byte_view({data, size});
      output.insert(output.end(), bytes.begin(), bytes.end());
      *written_size = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return shared_method;
}

TlsSession::TlsSession(SSL_CTX& context) : ssl_(SSL_new(&context), SSL_free) {
  BIO* bio = BIO_new(get_bio_method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
}

bool TlsSession::run_operation(const auto& operation) {
  // SSL_get_error would report an error that another user of OpenSSL left on this thread.
  if (ERR_peek_error() != 0) ERR_clear_error();
  const int status = SSL_get_error(ssl_.get(), operation());
  if (status == SSL_ERROR_NONE || status == SSL_ERROR_WANT_READ) return status == SSL_ERROR_NONE;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw_error(ErrorCode::io_failure, "TLS: {}", reason != nullptr ? reason : "the peer closed the session");
}

void TlsSession::set_application_data(void* pointer) { SSL_set_app_data(ssl_.get(), pointer); }

void TlsSession::start_handshake(TlsRole role) {
  (role == TlsRole::client ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

bool TlsSession::continue_handshake() {
  return run_operation([&] { return SSL_do_handshake(ssl_.get()); });
}

std::optional<PublicKey> TlsSession::get_peer_key() const {
  return get_certificate_key(*SSL_get0_peer_certificate(ssl_.get()));
}

std::optional<PublicKey> TlsSession::get_party_key() const {
  if (const auto key = get_peer_key()) return key;
  return find_session_issuer(*SSL_get0_peer_certificate(ssl_.get()));
}

std::chrono::seconds TlsSession::get_peer_lifetime() const {
  return get_remaining_lifetime(*SSL_get0_peer_certificate(ssl_.get()));
}

size_t TlsSession::decrypt_bytes(std::span<uint8_t> plaintext) {
  if (input_.empty() && SSL_has_pending(ssl_.get()) == 0) return 0;
  size_t size = 0;
  return run_operation([&] { return SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size); })
             ? size
             : 0;
}

void TlsSession::encrypt_bytes(ByteView plaintext) {
  size_t size = 0;
  if (!run_operation([&] { return SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size); })) {
    throw_error(ErrorCode::io_failure, "TLS cannot send until the peer completes a message");
  }
}

}  // namespace lemark
