// Ends the rights of a delegated key for good. The payload is a KeyRevocation. A repetition succeeds, and can
// mark the key as compromised. The scheduler then ends its open payments.

#include "common/codec.h"
#include "operations/member_key.h"

namespace lemark {
namespace {

void validate_revoke_key_request(const Transfer& request) {
  validate_account_request(request);
  decode_value<KeyRevocation>(request.payload);
}

ExecutionResult revoke_key(OperationState& state, const OperationFields& fields) {
  const auto [public_key, is_compromised] = decode_value<KeyRevocation>(fields.payload);
  KeyedTable<MemberKey>& keys = state.get_table<MemberKey>();
  const MemberKey* stored = keys.find_record(compute_key_id(public_key));
  // Governors can have made a delegated key the configuration key, which no revocation affects.
  if (stored == nullptr || stored->member.get_view() != fields.member ||
      public_key == state.get_configuration_key(fields.member))
    return {Outcome::unknown_key};
  const bool becomes_compromised = is_compromised && stored->compromised_flag == 0;
  if (stored->revocation_index != 0 && !becomes_compromised) return {Outcome::settled};

  MemberKey record = *stored;
  if (record.revocation_index == 0) record.revocation_index = state.get_entry().index;
  if (becomes_compromised) record.compromised_flag = 1;
  keys.store_record(record);
  return {Outcome::settled};
}

}  // namespace

extern constinit const OperationDefinition revoke_key_operation{
    .operation = Operation::revoke_key,
    .name = "revoke_key",
    .rules_version = key_rules_version,
    .is_command = true,
    .role = KeyRole::administer,
    .validate_request = validate_revoke_key_request,
    .execute_request = revoke_key,
};

}  // namespace lemark
