#pragma once

// The business rules of a transfer that has passed the duplicate check.

#include <vector>

#include "ledger/account_table.h"
#include "receipt/configuration.h"
#include "receipt/leaf.h"

namespace lemark {

struct OperationFields {
  std::string_view member;
  std::string_view debtor_account;
  std::string_view creditor_account;
  std::string_view currency;
  uint64_t amount_minor = 0;
  uint64_t debtor_hash = 0;  // Both from compute_account_hash.
  uint64_t creditor_hash = 0;
  Operation operation = Operation::transfer;
};

// Executes `fields` on `accounts`. A transfer that settles is appended to `movements`.
ExecutionResult execute_operation(const Configuration& configuration, const OperationFields& fields,
                                  AccountTable& accounts, std::vector<Movement>& movements);

}  // namespace lemark
