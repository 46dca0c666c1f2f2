// Records the balance of debtor_account as the detail of its entry, and the account's latest sequence number
// as debtor_sequence. It has no creditor_account or amount_minor.

#include "operations/operation_table.h"

namespace lemark {
namespace {

ExecutionResult close_statement(OperationState& state, const OperationFields& fields) {
  const auto account = state.find_account(fields.debtor_account, fields.currency);
  if (!account) return {Outcome::unknown_account};
  return {.debtor_sequence = account->sequence, .detail = account->balance_minor};
}

}  // namespace

extern constinit const OperationDefinition close_statement_operation{
    .operation = Operation::close_statement,
    .name = "close_statement",
    .rules_version = 1,
    .detail_name = "balance_minor",
    .validate_request = validate_account_request,
    .execute_request = close_statement,
};

}  // namespace lemark
