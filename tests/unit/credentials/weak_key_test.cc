#include <gtest/gtest.h>
#include <openssl/x509.h>

#include "tls/certificates.h"

namespace lemark {
namespace {

constexpr PublicKey identity_point = {1};

TEST(WeakKeyTest, CertificateWithWeakKeyIdentifiesNoParty) {
  for (const PublicKey& key : {identity_point, SigningKey::generate_key().get_public_key()}) {
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> subject_key(
        EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()), EVP_PKEY_free);
    ASSERT_EQ(X509_set_pubkey(certificate.get(), subject_key.get()), 1);
    EXPECT_EQ(get_certificate_key(*certificate).has_value(), key != identity_point);
  }
}

TEST(WeakKeyTest, TrustAnchorNeverHoldsWeakKey) {
  EXPECT_NE(parse_certificate_key(create_trust_anchor(identity_point)).value_or(identity_point),
            identity_point);
}

}  // namespace
}  // namespace lemark
