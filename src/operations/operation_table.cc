#include "operations/operation_table.h"

#include <array>

#include "common/error.h"

namespace lemark {

extern const OperationDefinition transfer_operation;
extern const OperationDefinition open_account_operation;
extern const OperationDefinition close_statement_operation;
extern const OperationDefinition cancel_payment_operation;
extern const OperationDefinition amend_payment_operation;
extern const OperationDefinition resume_payments_operation;

namespace {

constexpr std::array listed_operations = {
    // Rules version 1.
    &transfer_operation,
    &open_account_operation,
    &close_statement_operation,
    // Rules version 2.
    &cancel_payment_operation,
    &amend_payment_operation,
    &resume_payments_operation,
};

// Equals get_account_owner(account_name) == member, since no member's name has a '/', and saves its search.
bool is_account_owner(std::string_view member, std::string_view account_name) {
  return account_name.starts_with(member) &&
         (account_name.size() == member.size() || account_name[member.size()] == '/');
}

}  // namespace

constinit const std::span<const OperationDefinition* const> operation_table = listed_operations;

void throw_unknown_operation(Operation operation) {
  throw_error(ErrorCode::invalid_argument, "unknown operation {}", static_cast<unsigned>(operation));
}

ExecutionResult execute_operation(OperationState& state, const OperationFields& fields) {
  // Ownership comes first, so that no outcome reveals anything about another member's account.
  if (!is_account_owner(fields.member, fields.debtor_account.name)) return {Outcome::forbidden};
  if (!state.has_currency(fields.currency)) return {Outcome::invalid_currency};
  return get_operation_definition(fields.operation).execute_request(state, fields);
}

}  // namespace lemark
