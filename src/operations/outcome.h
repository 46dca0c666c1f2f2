#pragma once

#include <cstdint>
#include <string_view>
#include <tuple>

namespace lemark {

// `settled`, `queued`, or a rejection with its ISO 20022 reason code.
enum class Outcome : uint8_t {
  settled = 0,
  zero_amount = 1,            // AM01
  invalid_currency = 2,       // AM03
  insufficient_funds = 3,     // AM04
  duplicate = 4,              // AM05
  invalid_amount = 5,         // AM12
  unknown_account = 6,        // AC01
  blocked_account = 7,        // AC06
  forbidden = 8,              // AG01
  account_limit_reached = 9,  // AG03
  deadline_passed = 10,       // AB03
  queued = 11,                // Only in an opening event. The payment is neither settled nor rejected yet.
  cancelled = 12,             // DS02
  payment_not_open = 13,      // NOOR
  queue_limit_reached = 14,   // AG03
};
constexpr Outcome max_outcome = Outcome::queue_limit_reached;

// Returns "" for `settled` and `queued`.
std::string_view get_reason_code(Outcome outcome);
std::string_view describe_outcome(Outcome outcome);

struct ExecutionResult {
  Outcome outcome = Outcome::settled;
  // Each account numbers its settled transfers from 1, without gaps. An operation that moves no money leaves
  // creditor_sequence 0.
  uint64_t debtor_sequence = 0;
  uint64_t creditor_sequence = 0;
  // The original's index for `duplicate`, the value of OperationDefinition::detail_name, or else 0.
  int64_t detail = 0;

  bool operator==(const ExecutionResult&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.outcome, self.debtor_sequence, self.creditor_sequence, self.detail);
  }
};

}  // namespace lemark
