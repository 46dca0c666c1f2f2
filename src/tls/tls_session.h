#pragma once

#include <openssl/bio.h>

#include "common/bytes.h"
#include "tls/certificates.h"

namespace lemark {

enum class TlsRole : uint8_t { client, server };

// The TLS state of one connection, without I/O. Unlike asio::ssl::stream, it lets one system call move many
// records. Methods throw Error(io_failure) when TLS fails or the peer closes it.
class TlsSession {
 public:
  explicit TlsSession(SSL_CTX& context);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // For the callbacks of the context.
  void set_application_data(void* pointer);
  void start_handshake(TlsRole role);
  // Returns whether the handshake is complete. If not, it has consumed all input.
  bool continue_handshake();
  // Requires a complete handshake.
  std::optional<PublicKey> get_peer_key() const;
  // The same, or the key that issued the peer's session certificate. The handshake checks its expiry.
  std::optional<PublicKey> get_party_key() const;
  // The time until the peer's certificate expires. Requires a complete handshake.
  std::chrono::seconds get_peer_lifetime() const;

  // `ciphertext` must stay valid until it is consumed.
  void set_input(ByteView ciphertext) { input_ = ciphertext; }
  // What is not yet consumed.
  ByteView get_input() const { return input_; }
  // Returns the number of bytes stored in `plaintext`, or 0 once all input is consumed.
  size_t decrypt_bytes(std::span<uint8_t> plaintext);
  // Appends to the output. Requires a complete handshake.
  void encrypt_bytes(ByteView plaintext);
  // The ciphertext to send. The caller removes what it has sent.
  Bytes& get_output() { return output_; }

 private:
  static const BIO_METHOD* get_bio_method();
  // Runs an OpenSSL call on the session. Returns false if the call needs more input.
  bool run_operation(const auto& operation);

  const std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteView input_;
  Bytes output_;
};

}  // namespace lemark
