#include "receipt/key_certificate.h"

#include "common/codec.h"
#include "receipt/authorization.h"

namespace lemark {

Bytes encode_key_statement(std::string_view origin, std::string_view member, const KeyGrant& grant) {
  return encode_fields(std::string_view("lemark/key/v1"), origin, member, grant);
}

KeyCertificate issue_key_certificate(std::string_view origin, std::string_view member, KeyGrant grant,
                                     const SigningKey& issuer) {
  validate_key_grant(grant);
  const Signature signature = issuer.sign_message(encode_key_statement(origin, member, grant));
  return {std::move(grant), issuer.get_public_key(), signature};
}

bool is_signed_for_ledger(const ConfigurationHistory& history, const PublicKey& public_key,
                          const Signature& signature,
                          const std::function<Bytes(std::string_view origin)>& encode_statement) {
  return is_signature_valid(public_key, encode_statement(history.get_latest().origin), signature) ||
         is_signature_valid(public_key, encode_statement(history.get_genesis().origin), signature);
}

void verify_key_addition(const Leaf& leaf, std::string_view member, const KeyAddition& addition) {
  const auto* body = std::get_if<TransferBody>(&leaf.body);
  if (body == nullptr || body->fields.operation != Operation::add_key || body->fields.member != member ||
      body->result.outcome != Outcome::settled ||
      body->fields.payload_digest != compute_sha256({encode_fields(addition)}))
    throw_error(ErrorCode::bad_signature, "entry {} has not added the key of its certificate", leaf.id.index);
}

KeyChain verify_key_chain(const ConfigurationHistory& history, std::string_view member, const PublicKey& key,
                          KeyRole role, std::span<const KeyCertificate> certificates) {
  KeyChain chain{key};
  for (PublicKey subject_key = key;; role = KeyRole::administer) {
    if (const Configuration* configuration = find_configuration_with_key(history, member, subject_key)) {
      chain.configuration_number = configuration->number;
      return chain;
    }
    const auto certificate = std::ranges::find(
        certificates, subject_key, [](const KeyCertificate& other) { return other.grant.public_key; });
    if (certificate == certificates.end())
      throw_error(ErrorCode::bad_signature, "the signing key is not a key of {}", member);
    const KeyGrant& grant = certificate->grant;
    validate_key_grant(grant);
    if (!is_signed_for_ledger(
            history, certificate->issuer_key, certificate->signature,
            [&](std::string_view origin) { return encode_key_statement(origin, member, grant); }))
      throw_error(ErrorCode::bad_signature, "the certificate of key {} does not verify", grant.name);
    if (!grant.has_role(role))
      throw_error(ErrorCode::bad_signature, "key {} lacks the role for what it has signed", grant.name);
    // This also bounds the chain.
    if (!chain.certificates.empty() && chain.certificates.back().grant.has_role(KeyRole::administer))
      throw_error(ErrorCode::bad_signature, "key {} may not add an administrator", grant.name);
    chain.certificates.push_back(*certificate);
    subject_key = certificate->issuer_key;
  }
}

}  // namespace lemark
