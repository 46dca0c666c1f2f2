// Ends an open payment of debtor_account. The payload is its transfer digest. The scheduler appends its final
// leaf, so that a request has one entry.

#include "common/codec.h"
#include "operations/open_payment.h"

namespace lemark {
namespace {

void validate_cancel_request(const Transfer& request) {
  validate_account_request(request);
  validate_payload_size(request, sizeof(Digest));
}

ExecutionResult cancel_payment(OperationState& state, const OperationFields& fields) {
  const OpenPayment* target = find_command_target(state, fields, decode_value<Digest>(fields.payload));
  if (target == nullptr) return {Outcome::payment_not_open};
  OpenPayment payment = *target;
  payment.cancelled_flag = 1;
  state.get_table<OpenPayment>().store_record(payment);
  return {.detail = static_cast<int64_t>(payment.index)};
}

}  // namespace

extern constinit const OperationDefinition cancel_payment_operation{
    .operation = Operation::cancel_payment,
    .name = "cancel_payment",
    .rules_version = queue_rules_version,
    .is_command = true,
    .detail_name = "payment_index",
    .validate_request = validate_cancel_request,
    .execute_request = cancel_payment,
};

}  // namespace lemark
