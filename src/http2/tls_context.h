#pragma once

// Mutual TLS for gRPC, in which each side is identified by its Ed25519 key (see tls/certificates.h).

#include <memory>

#include "tls/certificates.h"

namespace lemark::http2 {

// Any number of connections and threads may share one. Creating one takes about a millisecond.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Accepts only a certificate that was issued by the PublicKey to which the session's application data points.
TlsContext create_client_context(const SigningKey& own_key);
// Requires a client certificate and accepts any but an expired session's, so the server must authorise its
// key.
TlsContext create_server_context(const TlsIdentity& identity);

}  // namespace lemark::http2
