// Lets the member's open payments settle again after a disaster recovery. The payload is the u64 pause_id, so
// that a request from before a later recovery does not end that one's pause.

#include "common/codec.h"
#include "operations/open_payment.h"

namespace lemark {
namespace {

void validate_resume_request(const Transfer& request) {
  validate_account_request(request);
  validate_payload_size(request, sizeof(MemberQueue::pause_id));
}

ExecutionResult resume_payments(OperationState& state, const OperationFields& fields) {
  KeyedTable<MemberQueue>& queues = state.get_table<MemberQueue>();
  const MemberQueue* queue = queues.find_record(compute_queue_key(fields.member));
  if (queue == nullptr || !queue->is_paused_at() || queue->pause_id != decode_value<uint64_t>(fields.payload))
    return {Outcome::payment_not_open};
  queues.store_record({queue->key, queue->pause_id, state.get_entry().index});
  return {Outcome::settled};
}

}  // namespace

extern constinit const OperationDefinition resume_payments_operation{
    .operation = Operation::resume_payments,
    .name = "resume_payments",
    .rules_version = queue_rules_version,
    .is_command = true,
    .validate_request = validate_resume_request,
    .execute_request = resume_payments,
};

}  // namespace lemark
