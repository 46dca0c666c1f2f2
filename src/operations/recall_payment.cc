// The payer of a settled payment asks its payee for a return. The payload has the reason.

#include "operations/original_payment.h"

namespace lemark {
namespace {

ExecutionResult recall_payment(OperationState& state, const OperationFields& fields) {
  const OriginalPayment* original = find_matching_original(state, fields, PaymentParty::payer);
  if (original == nullptr) return {Outcome::unknown_original};
  if (state.is_original_returned()) return {Outcome::already_returned};
  return {.detail = static_cast<int64_t>(original->index)};
}

}  // namespace

extern constinit const OperationDefinition recall_payment_operation{
    .operation = Operation::recall_payment,
    .name = "recall_payment",
    .rules_version = return_rules_version,
    .is_command = true,
    .has_original = true,
    .detail_name = "payment_index",
    .validate_request = validate_message_request,
    .execute_request = recall_payment,
};

}  // namespace lemark
