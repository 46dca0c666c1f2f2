#include "tools/bench/tracked_account.h"

#include "common/atomic.h"

namespace lemark {

void TrackedAccount::apply_settlement(int64_t difference_minor, uint64_t sequence) {
  balance_minor += difference_minor;
  ++settled_count;
  store_max(highest_sequence, sequence);
}

std::optional<std::string> TrackedAccount::find_mismatch(const BalanceAnswer& answer) const {
  const bool is_exact = uncertain_debit_minor == 0 && uncertain_credit_minor == 0;
  if (answer.balance_minor >= balance_minor - uncertain_debit_minor &&
      answer.balance_minor <= balance_minor + uncertain_credit_minor &&
      (is_exact ? answer.sequence == settled_count : answer.sequence >= settled_count)) {
    return std::nullopt;
  }
  return fmt::format(
      "account {} in {} has balance_minor {} after {} transfers; the receipts give {} after {}", name,
      currency, answer.balance_minor, answer.sequence, balance_minor.load(), settled_count.load());
}

}  // namespace lemark
