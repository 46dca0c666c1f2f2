// The payee of a settled payment answers its payer's recall. The payload has the answer. It moves no money.

#include "operations/original_payment.h"

namespace lemark {
namespace {

ExecutionResult answer_recall(OperationState& state, const OperationFields& fields) {
  const OriginalPayment* original = find_matching_original(state, fields, PaymentParty::payee);
  if (original == nullptr) return {Outcome::unknown_original};
  return {.detail = static_cast<int64_t>(original->index)};
}

}  // namespace

extern constinit const OperationDefinition answer_recall_operation{
    .operation = Operation::answer_recall,
    .name = "answer_recall",
    .rules_version = return_rules_version,
    .is_command = true,
    .has_original = true,
    .detail_name = "payment_index",
    .validate_request = validate_message_request,
    .execute_request = answer_recall,
};

}  // namespace lemark
