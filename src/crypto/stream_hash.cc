#include "crypto/stream_hash.h"

#include <openssl/evp.h>

#include "common/error.h"

namespace lemark {

Digest compute_stream_sha256(const std::function<Bytes()>& read_part) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  LEMARK_CHECK(context && EVP_DigestInit(context.get(), EVP_sha256()) == 1, "OpenSSL lacks SHA-256");
  for (Bytes part = read_part(); !part.empty(); part = read_part())
    EVP_DigestUpdate(context.get(), part.data(), part.size());
  Digest digest;
  EVP_DigestFinal(context.get(), digest.data(), nullptr);
  return digest;
}

}  // namespace lemark
