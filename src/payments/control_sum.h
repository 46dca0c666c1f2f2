#pragma once

#include <cstdint>
#include <string>

namespace lemark {

// The sum of amounts irrespective of their currencies, as CtrlSum defines it.
class ControlSum {
 public:
  void add_amount(uint64_t amount_minor, uint8_t minor_digits);
  // True if `text` is this sum as a plain decimal number, such as 1234.50.
  bool equals_decimal(const std::string& text) const;

 private:
  unsigned __int128 scaled_sum_ = 0;
};

}  // namespace lemark
