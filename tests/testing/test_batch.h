#pragma once

#include <string>
#include <vector>

#include "receipt/batch.h"

namespace lemark {

constexpr Timestamp test_time = 1'800'000'000'000'000;  // 2027-01-15T08:00:00Z.

// A Transfer that owns its strings, with defaults for designated initializers.
struct TestTransfer {
  Operation operation = Operation::transfer;
  std::string reference = "reference";
  Timestamp created_at = test_time;
  std::string debtor_account = "bank01";
  std::string creditor_account = "bank02";
  uint64_t amount_minor = 100;
  std::string currency = "EUR";
  std::string payload;
  TransferCondition condition;

  Transfer to_transfer() const {
    return {operation,        reference,    created_at, debtor_account,
            creditor_account, amount_minor, currency,   to_byte_view(payload)};
  }
};

// Signs `transfers` for test_origin with make_test_key(member). With a condition, it has version 4.
SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers);
// The same in version 3.
SharedBatch make_test_batch(std::string_view member, const std::vector<TestTransfer>& transfers,
                            const BatchCondition& condition);

// The same in version 4.
SharedBatch make_stream_batch(std::string_view member, const std::vector<TestTransfer>& transfers,
                              const std::optional<StreamPosition>& stream);

}  // namespace lemark
