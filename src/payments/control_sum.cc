#include "payments/control_sum.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace lemark {
namespace {

// The sum is in units of 10^-fraction_digits. No currency of a ledger has more minor digits.
constexpr uint8_t fraction_digits = 8;

}  // namespace

void ControlSum::add_amount(uint64_t amount_minor, uint8_t minor_digits) {
  unsigned __int128 scaled_amount = amount_minor;
  for (uint8_t digits = minor_digits; digits < fraction_digits; ++digits) scaled_amount *= 10;
  scaled_sum_ += scaled_amount;
}

bool ControlSum::equals_decimal(const std::string& text) const {
  const size_t mark_offset = std::min(text.find('.'), text.size());
  std::string fraction = text.substr(std::min(mark_offset + 1, text.size()));
  fraction.resize(std::max<size_t>(fraction.find_last_not_of('0') + 1, fraction_digits), '0');
  absl::uint128 declared_sum = 0;
  return fraction.size() == fraction_digits &&
         absl::SimpleAtoi(text.substr(0, mark_offset) + fraction, &declared_sum) &&
         declared_sum == scaled_sum_;
}

}  // namespace lemark
