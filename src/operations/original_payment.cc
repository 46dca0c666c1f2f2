#include "operations/original_payment.h"

#include "common/error.h"

namespace lemark {

const OriginalPayment* find_matching_original(const OperationState& state, const OperationFields& request,
                                              PaymentParty sender) {
  const OriginalPayment* original = state.find_original();
  if (original == nullptr || original->currency != request.currency) return nullptr;
  const std::string_view recipient = get_account_owner(request.creditor_account.name);
  const bool has_parties = sender == PaymentParty::payer
                               ? request.member == original->payer && recipient == original->payee
                               : request.member == original->payee && recipient == original->payer;
  return has_parties ? original : nullptr;
}

void validate_message_request(const Transfer& request) {
  validate_text_field("creditor_account", request.creditor_account, max_account_name_bytes);
  if (request.amount_minor != 0) {
    throw_error(ErrorCode::invalid_argument, "operation {} requires amount_minor 0",
                static_cast<unsigned>(request.operation));
  }
}

}  // namespace lemark
