#pragma once

// The business rules of a transfer that has passed the duplicate check.

#include <vector>

#include "ledger/account_table.h"
#include "receipt/configuration.h"
#include "receipt/leaf.h"

namespace lemark {

// AccountTable::hash_account of a transfer's two accounts.
struct AccountHashes {
  uint64_t debtor = 0;
  uint64_t creditor = 0;
};

// Executes `fields` on `accounts`. A transfer that settles is appended to `movements`.
ExecutionResult execute_operation(const Configuration& configuration, const TransferFields& fields,
                                  AccountHashes hashes, AccountTable& accounts,
                                  std::vector<Movement>& movements);

}  // namespace lemark
