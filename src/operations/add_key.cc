// Gives a public key the rights of a grant. The payload is a KeyAddition. The batch's key is its issuer, and
// the certificate's signature is verified with the batch's.

#include "common/codec.h"
#include "common/text.h"
#include "crypto/weak_key.h"
#include "operations/member_key.h"

namespace lemark {
namespace {

void validate_add_key_request(const Transfer& request) {
  validate_account_request(request);
  const KeyGrant grant = decode_value<KeyAddition>(request.payload).certificate.grant;
  validate_key_grant(grant);
  if (is_key_weak(grant.public_key))
    throw_error(ErrorCode::invalid_argument, "public_key {} is weak", to_base64(grant.public_key));
}

ExecutionResult add_key(OperationState& state, const OperationFields& fields) {
  const auto [certificate, recovery_id] = decode_value<KeyAddition>(fields.payload);
  const PublicKey& configuration_key = state.get_configuration_key(fields.member);
  // So one revocation stops a stolen administrator, which can have added no successor.
  if (certificate.grant.has_role(KeyRole::administer) && certificate.issuer_key != configuration_key)
    return {Outcome::forbidden};
  if (recovery_id != get_recovery_id(state.get_table<LastRecovery>())) return {Outcome::forbidden};

  MemberKey record{.key = compute_key_id(certificate.grant.public_key),
                   .index = state.get_entry().index,
                   .configuration_key = configuration_key,
                   .member = decltype(record.member)::from_view(fields.member)};
  KeyedTable<MemberKey>& keys = state.get_table<MemberKey>();
  if (certificate.grant.public_key == configuration_key || keys.find_record(record.key) != nullptr)
    return {Outcome::key_in_use};
  KeyedTable<KeyRing>& rings = state.get_table<KeyRing>();
  KeyRing ring{.key = compute_queue_key(fields.member), .recovery_id = recovery_id};
  if (const KeyRing* stored = rings.find_record(ring.key)) ring = *stored;
  if (++ring.key_count > max_delegated_key_count) return {Outcome::key_count_reached};

  FixedBuffer<sizeof record.certificate> encoded;
  BasicByteWriter(encoded).write_fields(certificate);
  std::ranges::copy(encoded.get_view(), record.certificate.begin());
  keys.store_record(record);
  rings.store_record(ring);
  return {Outcome::settled};
}

}  // namespace

extern constinit const OperationDefinition add_key_operation{
    .operation = Operation::add_key,
    .name = "add_key",
    .rules_version = key_rules_version,
    .is_command = true,
    .role = KeyRole::administer,
    .validate_request = validate_add_key_request,
    .execute_request = add_key,
};

}  // namespace lemark
