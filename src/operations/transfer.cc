// Moves amount_minor from debtor_account to creditor_account, at once or not at all.

#include "operations/operation_table.h"

namespace lemark {
namespace {

void validate_transfer_request(const Transfer& request) {
  validate_text_field("creditor_account", request.creditor_account, max_account_name_bytes);
}

Outcome check_settlement(const AccountView& debtor, const AccountView& creditor, int64_t amount_minor,
                         bool is_behind_queue) {
  if (debtor.id == creditor.id) return Outcome::forbidden;
  if (creditor.is_blocked) return Outcome::blocked_account;
  int64_t debtor_balance = 0;
  if (is_behind_queue || __builtin_sub_overflow(debtor.balance_minor, amount_minor, &debtor_balance) ||
      (debtor_balance < 0 && 0 - static_cast<uint64_t>(debtor_balance) > debtor.debit_cap_minor)) {
    return Outcome::insufficient_funds;
  }
  int64_t creditor_balance = 0;
  if (__builtin_add_overflow(creditor.balance_minor, amount_minor, &creditor_balance)) {
    return Outcome::invalid_amount;
  }
  return Outcome::settled;
}

ExecutionResult settle_transfer(OperationState& state, const OperationFields& fields) {
  if (fields.amount_minor == 0) return {Outcome::zero_amount};
  if (fields.amount_minor > max_amount_minor) return {Outcome::invalid_amount};
  const auto debtor = state.find_account(fields.debtor_account, fields.currency);
  const auto creditor = state.find_account(fields.creditor_account, fields.currency);
  if (!debtor || !creditor) return {Outcome::unknown_account};

  const auto amount_minor = static_cast<int64_t>(fields.amount_minor);
  const Outcome outcome = check_settlement(*debtor, *creditor, amount_minor, fields.is_behind_queue);
  if (outcome != Outcome::settled) return {outcome};
  state.move_money(debtor->id, creditor->id, amount_minor);
  return {Outcome::settled, debtor->sequence + 1, creditor->sequence + 1};
}

}  // namespace

extern constinit const OperationDefinition transfer_operation{
    .operation = Operation::transfer,
    .name = "transfer",
    .rules_version = 1,
    .validate_request = validate_transfer_request,
    .execute_request = settle_transfer,
};

}  // namespace lemark
