#pragma once

// Selects queued payments that can settle together, although none may be able to settle alone.

#include <cstdint>
#include <span>
#include <vector>

#include "operations/keyed_table.h"

namespace lemark {

__extension__ using WideAmount = __int128;

struct NettingCandidate {
  RecordKey key;
  uint64_t amount_minor = 0;
  size_t creditor = 0;  // The offset of its NettingAccount.
  bool is_normal = false;
};

struct NettingAccount {
  WideAmount available_minor = 0;            // The balance plus the debit cap.
  std::vector<NettingCandidate> candidates;  // The front of its queue.
};

// Returns the candidates that settle, in the order of their final leaves. After all of them, no account that
// pays is below its cap. Only a normal payment is overtaken.
std::vector<RecordKey> select_netted_payments(std::vector<NettingAccount> accounts);

}  // namespace lemark
