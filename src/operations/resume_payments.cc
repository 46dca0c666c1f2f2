// Lets the member's open payments settle again after a disaster recovery. The payload is the u64 pause_id, so
// that a request releases no payment that a later recovery or resend has made doubtful.

#include "common/codec.h"
#include "operations/open_payment.h"

namespace lemark {
namespace {

void validate_resume_request(const Transfer& request) {
  validate_account_request(request);
  validate_payload_size(request, sizeof(uint64_t));
}

ExecutionResult resume_payments(OperationState& state, const OperationFields& fields) {
  KeyedTable<MemberQueue>& queues = state.get_table<MemberQueue>();
  const EntryContext entry = state.get_entry();
  const auto pause_id = decode_value<uint64_t>(fields.payload);
  if (entry.epoch_tag == 0 || pause_id >> 32 != entry.epoch_tag) return {Outcome::payment_not_open};
  const RecordKey key = compute_queue_key(fields.member);
  MemberQueue queue = get_current_queue(queues.find_record(key), entry.epoch_tag);
  const bool is_current = queue.get_pause_id() == pause_id;
  queue.key = key;
  queue.index = entry.index;
  // An outdated ID counts too, or a member that keeps opening payments could never name the current one. The
  // minimum discards a time that was wrong and has been reset.
  queue.resumed_at = std::min(queue.resumed_at, std::max(entry.created_at, entry.ledger_time));
  if (is_current) queue.paused_flag = 0;
  queues.store_record(queue);
  return {is_current ? Outcome::settled : Outcome::payment_not_open};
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
