#include "ledger/operations.h"

namespace lemark {
namespace {

Outcome check_settlement(const Account& debtor, const Account& creditor, int64_t amount_minor) {
  int64_t debtor_balance = 0;
  if (__builtin_sub_overflow(debtor.current.balance_minor, amount_minor, &debtor_balance) ||
      (debtor_balance < 0 && 0 - static_cast<uint64_t>(debtor_balance) > debtor.debit_cap_minor)) {
    return Outcome::insufficient_funds;
  }
  int64_t creditor_balance = 0;
  if (__builtin_add_overflow(creditor.current.balance_minor, amount_minor, &creditor_balance)) {
    return Outcome::invalid_amount;
  }
  return Outcome::settled;
}

ExecutionResult settle_transfer(const OperationFields& fields, AccountId debtor_id, AccountTable& accounts,
                                std::vector<Movement>& movements) {
  if (fields.amount_minor == 0) return {Outcome::zero_amount};
  if (fields.amount_minor > max_amount_minor) return {Outcome::invalid_amount};
  const AccountId creditor_id =
      accounts.find_account(fields.creditor_hash, fields.creditor_account, fields.currency);
  if (debtor_id == no_account || creditor_id == no_account) return {Outcome::unknown_account};
  if (debtor_id == creditor_id) return {Outcome::forbidden};

  const Movement movement{debtor_id, creditor_id, static_cast<int64_t>(fields.amount_minor)};
  const Account& debtor = accounts.get_account(debtor_id);
  const Account& creditor = accounts.get_account(creditor_id);
  if (accounts.is_blocked(creditor)) return {Outcome::blocked_account};
  const Outcome outcome = check_settlement(debtor, creditor, movement.amount_minor);
  if (outcome != Outcome::settled) return {outcome};
  accounts.apply_movement(movement);
  movements.push_back(movement);
  return {Outcome::settled, debtor.current.sequence, creditor.current.sequence};
}

// Opening an existing account succeeds and changes nothing, so that provisioning can be repeated.
ExecutionResult open_account(const OperationFields& fields, AccountId id, AccountTable& accounts) {
  if (id != no_account) return {Outcome::settled};
  if (accounts.get_owned_account_count(fields.member) >= max_accounts_per_member ||
      accounts.get_account_count() == no_account) {
    return {Outcome::account_limit_reached};
  }
  accounts.add_account(fields.debtor_account, fields.currency);
  return {Outcome::settled};
}

ExecutionResult close_statement(AccountId id, const AccountTable& accounts) {
  if (id == no_account) return {Outcome::unknown_account};
  const AccountBalance& balance = accounts.get_account(id).current;
  return {.debtor_sequence = balance.sequence, .detail = balance.balance_minor};
}

}  // namespace

ExecutionResult execute_operation(const Configuration& configuration, const OperationFields& fields,
                                  AccountTable& accounts, std::vector<Movement>& movements) {
  // Ownership comes first, so that no outcome reveals anything about another member's account.
  if (get_account_owner(fields.debtor_account) != fields.member) return {Outcome::forbidden};
  if (configuration.find_currency(fields.currency) == nullptr) return {Outcome::invalid_currency};
  const AccountId debtor_id =
      accounts.find_account(fields.debtor_hash, fields.debtor_account, fields.currency);
  if (fields.operation == Operation::open_account) return open_account(fields, debtor_id, accounts);
  if (fields.operation == Operation::close_statement) return close_statement(debtor_id, accounts);
  return settle_transfer(fields, debtor_id, accounts, movements);
}

}  // namespace lemark
