#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>

#include "client/types.h"

namespace lemark {

// The state that a run's receipts imply for one account. Thread-safe.
struct TrackedAccount {
  TrackedAccount(std::string name, std::string currency, size_t member_index)
      : name(std::move(name)), currency(std::move(currency)), member_index(member_index) {}

  std::string name;
  std::string currency;
  size_t member_index;
  // Other threads write these than read the fields above.
  alignas(64) std::atomic<int64_t> balance_minor = 0;
  std::atomic<uint64_t> settled_count = 0;
  std::atomic<uint64_t> highest_sequence = 0;
  // The sums of the transfers that timed out, each of which may or may not have settled.
  std::atomic<int64_t> uncertain_debit_minor = 0;
  std::atomic<int64_t> uncertain_credit_minor = 0;

  void apply_settlement(int64_t difference_minor, uint64_t sequence);
  // Returns a description of the difference, unless the receipts explain `answer`.
  std::optional<std::string> find_mismatch(const BalanceAnswer& answer) const;
};

// Elements never move.
using AccountList = std::deque<TrackedAccount>;

}  // namespace lemark
