#pragma once

#include "tls/tls_session.h"
#include "transport/asio.h"

// This header needs the one above.
#include <boost/asio/ssl.hpp>

namespace lemark {

// A TLS 1.3 context that presents `key` and requires a certificate, whose key the caller must check.
asio::ssl::context create_tls_context(const SigningKey& key);

}  // namespace lemark
