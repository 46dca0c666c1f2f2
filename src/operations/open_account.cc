// Opens debtor_account in the currency, with a debit cap of 0. It has no creditor_account or amount_minor.

#include "operations/operation_table.h"

namespace lemark {
namespace {

ExecutionResult open_account(OperationState& state, const OperationFields& fields) {
  // Opening an existing account succeeds and changes nothing, so that provisioning can be repeated.
  if (state.find_account(fields.debtor_account, fields.currency)) return {Outcome::settled};
  if (!state.can_open_account(fields.member)) return {Outcome::account_limit_reached};
  state.add_account(fields.debtor_account.name, fields.currency);
  return {Outcome::settled};
}

}  // namespace

extern constinit const OperationDefinition open_account_operation{
    .operation = Operation::open_account,
    .name = "open_account",
    .rules_version = 1,
    .validate_request = validate_account_request,
    .execute_request = open_account,
};

}  // namespace lemark
