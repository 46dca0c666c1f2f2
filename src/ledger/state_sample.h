#pragma once

// A few accounts per frame, by which the trace compares a replica's state with its execution and its peers.

#include <array>

#include "ledger/account_table.h"

namespace lemark {

struct StateSample {
  std::array<AccountId, 3> accounts = {no_account, no_account, no_account};
  uint64_t executed_digest = 0;  // At the end of the frame's execution.
};

// The arguments of the step report_state.
struct StateReport {
  LogIndex index = 0;
  uint64_t executed_digest = 0;
  uint64_t digest = 0;
};

struct LedgerState;

// Samples the state after the frame that has just executed.
StateSample sample_executed_state(const LedgerState& state);

}  // namespace lemark
