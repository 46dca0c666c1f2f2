#include "tls/certificates.h"

#include <fmt/chrono.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>

#include "common/error.h"
#include "common/text.h"
#include "crypto/weak_key.h"

namespace lemark {
namespace {

template <auto FreeFunction>
struct Deleter {
  void operator()(auto* object) const { FreeFunction(object); }
};
using KeyPointer = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using CertificatePointer = std::unique_ptr<X509, Deleter<X509_free>>;
using BufferPointer = std::unique_ptr<BIO, Deleter<BIO_free>>;
using ExtensionPointer = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;

// RFC 5280, section 4.1.2.5: 9999-12-31T23:59:59Z means that there is no expiry.
constexpr time_t no_expiry_time = 253'402'300'799;
// Every party has the same name, because Go clients send only a certificate whose issuer the
// server listed, and a server cannot list parties that governance adds later.
constexpr const char* party_name = "Lemark party";

void check_openssl(bool has_succeeded, std::string_view function_name) {
  LEMARK_CHECK(has_succeeded, "{} failed: {}", function_name, ERR_error_string(ERR_get_error(), nullptr));
}

KeyPointer import_private_key(const SigningKey& key) {
  const KeySeed seed = key.get_seed();
  return KeyPointer(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
}

KeyPointer import_public_key(const PublicKey& key) {
  return KeyPointer(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()));
}

void set_common_name(X509_NAME* name, const std::string& value) {
  const int status =
      X509_NAME_add_entry_by_NID(name, NID_commonName, MBSTRING_UTF8, to_byte_view(value).data(), -1, -1, 0);
  check_openssl(status == 1, "X509_NAME_add_entry_by_NID");
}

struct CertificateFields {
  std::string subject;
  std::string issuer;
  time_t expiry_time = no_expiry_time;
  std::vector<std::pair<int, std::string>> extensions;
};

std::string write_pem(const auto& write_object) {
  const BufferPointer buffer(BIO_new(BIO_s_mem()));
  check_openssl(write_object(buffer.get()) == 1, "PEM_write_bio");
  BUF_MEM* memory = nullptr;
  BIO_get_mem_ptr(buffer.get(), &memory);
  return {memory->data, memory->length};
}

std::string format_private_key(const KeyPointer& key) {
  return write_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// X509_sign needs the private key in memory, so this sets the same fields around SigningKey::sign_message.
void set_signature(X509& certificate, const SigningKey& key) {
  const ASN1_BIT_STRING* signature_field = nullptr;
  const X509_ALGOR* outer_algorithm = nullptr;
  X509_get0_signature(&signature_field, &outer_algorithm, &certificate);
  for (const X509_ALGOR* algorithm : {outer_algorithm, X509_get0_tbs_sigalg(&certificate)})
    X509_ALGOR_set0(const_cast<X509_ALGOR*>(algorithm), OBJ_nid2obj(NID_ED25519), V_ASN1_UNDEF, nullptr);
  const int size = i2d_re_X509_tbs(&certificate, nullptr);
  check_openssl(size > 0, "i2d_re_X509_tbs");
  Bytes message(size);
  uint8_t* output = message.data();
  i2d_re_X509_tbs(&certificate, &output);
  Signature signature = key.sign_message(message);
  auto* bits = const_cast<ASN1_BIT_STRING*>(signature_field);
  check_openssl(ASN1_BIT_STRING_set(bits, signature.data(), sizeof signature) == 1, "ASN1_BIT_STRING_set");
  bits->flags = ASN1_STRING_FLAG_BITS_LEFT;  // Without it, the encoder removes trailing zero bits.
}

std::string get_common_name(X509_NAME* name) {
  std::array<char, 128> text{};
  return X509_NAME_get_text_by_NID(name, NID_commonName, text.data(), text.size()) > 0 ? text.data() : "";
}

time_t compute_expiry_time(std::chrono::seconds lifetime) {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + lifetime);
}

// Validity starts at the Unix epoch, so that a verifier's slow clock rejects nothing.
std::string sign_certificate(const CertificateFields& fields, const KeyPointer& subject_key,
                             const SigningKey& signing_key) {
  const CertificatePointer certificate(X509_new());
  uint64_t serial_number = 0;
  fill_random_bytes({reinterpret_cast<uint8_t*>(&serial_number), sizeof serial_number});
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial_number | 1U);
  ASN1_TIME_set(X509_getm_notBefore(certificate.get()), 0);
  ASN1_TIME_set(X509_getm_notAfter(certificate.get()), fields.expiry_time);
  set_common_name(X509_get_subject_name(certificate.get()), fields.subject);
  set_common_name(X509_get_issuer_name(certificate.get()), fields.issuer);
  check_openssl(X509_set_pubkey(certificate.get(), subject_key.get()) == 1, "X509_set_pubkey");
  for (const auto& [extension_id, value] : fields.extensions) {
    const ExtensionPointer extension(X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value.c_str()));
    check_openssl(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1, "X509_add_ext");
  }
  set_signature(*certificate, signing_key);
  return write_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

template <typename Pointer>
Pointer parse_pem(std::string_view pem, auto read_object, std::string_view description) {
  const BufferPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  // The empty passphrase keeps OpenSSL from prompting on the terminal.
  std::string passphrase;
  Pointer object(read_object(input.get(), nullptr, nullptr, passphrase.data()));
  ERR_clear_error();
  if (!object) throw_error(ErrorCode::invalid_argument, "expected {} in PEM format", description);
  return object;
}

CertificatePointer parse_certificate(std::string_view pem) {
  return parse_pem<CertificatePointer>(pem, PEM_read_bio_X509, "an X.509 certificate");
}

KeyPointer parse_private_key(std::string_view pem) {
  return parse_pem<KeyPointer>(pem, PEM_read_bio_PrivateKey, "an unencrypted private key");
}

}  // namespace

TlsIdentity create_party_identity(const SigningKey& key, std::chrono::seconds session_lifetime) {
  if (key.is_external()) {
    const KeyPointer session_key(EVP_EC_gen("P-256"));
    const CertificateFields fields{.subject = to_hex(key.get_public_key()),
                                   .issuer = party_name,
                                   .expiry_time = compute_expiry_time(session_lifetime),
                                   .extensions = {{NID_ext_key_usage, "clientAuth"}}};
    return {sign_certificate(fields, session_key, key), format_private_key(session_key)};
  }
  const KeyPointer private_key = import_private_key(key);
  return {sign_certificate({.subject = party_name, .issuer = party_name}, private_key, key),
          format_private_key(private_key)};
}

TlsIdentity issue_server_identity(const SigningKey& issuer_key, std::chrono::seconds lifetime) {
  const KeyPointer server_key(EVP_EC_gen("P-256"));
  const CertificateFields fields{
      .subject = std::string(tls_server_name),
      .issuer = to_hex(issuer_key.get_public_key()),
      .expiry_time = compute_expiry_time(lifetime),
      .extensions = {{NID_subject_alt_name, fmt::format("DNS:{}", tls_server_name)},
                     {NID_ext_key_usage, "serverAuth"}}};
  return {sign_certificate(fields, server_key, issuer_key), format_private_key(server_key)};
}

std::string create_trust_anchor(const PublicKey& issuer_key) {
  const std::string name = to_hex(issuer_key);
  const CertificateFields fields{
      .subject = name, .issuer = name, .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}}};
  // Path validation uses an anchor's name and key, never its signature (RFC 5280, section 6.1.1), so
  // any key can sign it.
  const SigningKey random_key = SigningKey::generate_key();
  // Anyone can sign under a weak key, so its anchor must match no certificate.
  const PublicKey& anchor_key = is_key_weak(issuer_key) ? random_key.get_public_key() : issuer_key;
  return sign_certificate(fields, import_public_key(anchor_key), random_key);
}

std::chrono::sys_seconds verify_server_identity(const TlsIdentity& identity, const PublicKey& issuer_key) {
  const CertificatePointer certificate = parse_certificate(identity.certificate_pem);
  const KeyPointer private_key = parse_private_key(identity.private_key_pem);
  const bool has_issuer = X509_verify(certificate.get(), import_public_key(issuer_key).get()) == 1;
  const bool has_matching_key = X509_check_private_key(certificate.get(), private_key.get()) == 1;
  ERR_clear_error();
  if (!has_issuer) {
    throw_error(ErrorCode::invalid_argument, "the certificate was not issued by the key {}",
                to_hex(issuer_key));
  }
  if (!has_matching_key) {
    throw_error(ErrorCode::invalid_argument, "the private key does not match the certificate");
  }
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry);
  const time_t expiry_time = timegm(&expiry);
  if (expiry_time <= time(nullptr)) {
    throw_error(ErrorCode::invalid_argument, "the certificate expired at {:%FT%TZ}", expiry);
  }
  return std::chrono::sys_seconds(std::chrono::seconds(expiry_time));
}

bool is_server_certificate_valid(X509& certificate, const PublicKey& issuer_key) {
  return X509_verify(&certificate, import_public_key(issuer_key).get()) == 1 &&
         X509_cmp_current_time(X509_get0_notAfter(&certificate)) > 0;
}

void install_identity(SSL_CTX& context, const TlsIdentity& identity) {
  check_openssl(SSL_CTX_use_certificate(&context, parse_certificate(identity.certificate_pem).get()) == 1,
                "SSL_CTX_use_certificate");
  check_openssl(SSL_CTX_use_PrivateKey(&context, parse_private_key(identity.private_key_pem).get()) == 1,
                "SSL_CTX_use_PrivateKey");
}

void request_party_certificate(SSL_CTX& context) {
  X509_NAME* name = X509_NAME_new();
  set_common_name(name, party_name);
  STACK_OF(X509_NAME)* names = sk_X509_NAME_new_null();
  sk_X509_NAME_push(names, name);
  SSL_CTX_set_client_CA_list(&context, names);
}

// The names distinguish it from a server certificate, which the same kind of key issues.
std::optional<PublicKey> find_session_issuer(X509& certificate) {
  const EVP_PKEY* session_key = X509_get0_pubkey(&certificate);
  if (session_key == nullptr || EVP_PKEY_get_id(session_key) != EVP_PKEY_EC ||
      get_common_name(X509_get_issuer_name(&certificate)) != party_name)
    return std::nullopt;
  const auto subject =
      capture_error([&] { return parse_hex(get_common_name(X509_get_subject_name(&certificate))); });
  const auto* key_bytes = std::get_if<Bytes>(&subject);
  PublicKey issuer_key{};
  if (key_bytes == nullptr || key_bytes->size() != issuer_key.size()) return std::nullopt;
  std::ranges::copy(*key_bytes, issuer_key.begin());
  const bool is_valid =
      !is_key_weak(issuer_key) && X509_verify(&certificate, import_public_key(issuer_key).get()) == 1;
  ERR_clear_error();
  return is_valid ? std::optional(issuer_key) : std::nullopt;
}

bool is_session_current(const X509& certificate) {
  time_t max_expiry_time = compute_expiry_time(max_session_lifetime);
  return X509_cmp_current_time(X509_get0_notAfter(&certificate)) > 0 &&
         X509_cmp_time(X509_get0_notAfter(&certificate), &max_expiry_time) < 0;
}

std::chrono::seconds get_remaining_lifetime(const X509& certificate) {
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, /*from=*/nullptr, X509_get0_notAfter(&certificate));
  return std::chrono::days(day_count) + std::chrono::seconds(second_count);
}

std::optional<PublicKey> get_certificate_key(const X509& certificate) {
  const EVP_PKEY* key = X509_get0_pubkey(&certificate);
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519) return std::nullopt;
  PublicKey public_key{};
  size_t key_size = public_key.size();
  if (EVP_PKEY_get_raw_public_key(key, public_key.data(), &key_size) != 1) return std::nullopt;
  // OpenSSL accepts a handshake signature that anyone can compute under a key of small order.
  if (is_key_weak(public_key)) return std::nullopt;
  return public_key;
}

std::optional<PublicKey> parse_certificate_key(std::string_view certificate_pem) {
  return get_certificate_key(*parse_certificate(certificate_pem));
}

}  // namespace lemark
