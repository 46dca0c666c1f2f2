#pragma once

#include "tls/certificates.h"

namespace lemark {

// Returns a key store with `identity`, for clients that cannot read an Ed25519 key in PEM, such as grpc-java.
std::string format_pkcs12(const TlsIdentity& identity, const std::string& password);

}  // namespace lemark
