// Gives the member's delegated keys their rights back after a disaster recovery, which may have lost
// revocations. The payload is the u64 recovery_id, so that a request from before a later recovery has no
// effect. While those keys are paused, only the configuration key can sign it.

#include "common/codec.h"
#include "operations/member_key.h"

namespace lemark {
namespace {

void validate_resume_keys_request(const Transfer& request) {
  validate_account_request(request);
  validate_payload_size(request, sizeof(LastRecovery::recovery_id));
}

ExecutionResult resume_keys(OperationState& state, const OperationFields& fields) {
  const auto recovery_id = decode_value<uint64_t>(fields.payload);
  if (recovery_id != get_recovery_id(state.get_table<LastRecovery>())) return {Outcome::forbidden};
  KeyedTable<KeyRing>& rings = state.get_table<KeyRing>();
  if (const KeyRing* stored = rings.find_record(compute_queue_key(fields.member))) {
    KeyRing ring = *stored;
    ring.recovery_id = recovery_id;
    rings.store_record(ring);
  }
  return {Outcome::settled};
}

}  // namespace

extern constinit const OperationDefinition resume_keys_operation{
    .operation = Operation::resume_keys,
    .name = "resume_keys",
    .rules_version = key_rules_version,
    .is_command = true,
    .role = KeyRole::administer,
    .validate_request = validate_resume_keys_request,
    .execute_request = resume_keys,
};

}  // namespace lemark
