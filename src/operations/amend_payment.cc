// Changes the priority or the expiry of an open payment of debtor_account. The payload is an Amendment.

#include "common/codec.h"
#include "operations/open_payment.h"

namespace lemark {
namespace {

void validate_amend_request(const Transfer& request) {
  validate_account_request(request);
  const auto amendment = decode_value<Amendment>(request.payload);
  if (!amendment.priority && !amendment.expires_at)
    throw_error(ErrorCode::invalid_argument, "amend_payment requires priority or expires_at");
  if (amendment.priority) validate_priority(*amendment.priority);
}

ExecutionResult amend_payment(OperationState& state, const OperationFields& fields) {
  const auto amendment = decode_value<Amendment>(fields.payload);
  const OpenPayment* target = find_command_target(state, fields, amendment.transfer_digest);
  if (target == nullptr) return {Outcome::payment_not_open};
  OpenPayment payment = *target;
  payment.expires_at = amendment.expires_at.value_or(payment.expires_at);
  if (payment.has_ended_by(state.get_entry().ledger_time)) return {Outcome::deadline_passed};
  if (payment.exceeds_max_lifetime()) return {Outcome::queue_limit_reached};
  payment.priority = amendment.priority.value_or(payment.priority);
  if (payment.priority != target->priority) payment.position = state.get_entry().index;
  state.get_table<OpenPayment>().store_record(payment);
  return {.detail = static_cast<int64_t>(payment.index)};
}

}  // namespace

extern constinit const OperationDefinition amend_payment_operation{
    .operation = Operation::amend_payment,
    .name = "amend_payment",
    .rules_version = queue_rules_version,
    .is_command = true,
    .detail_name = "payment_index",
    .validate_request = validate_amend_request,
    .execute_request = amend_payment,
};

}  // namespace lemark
