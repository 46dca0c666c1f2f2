#pragma once

// Exact conversion between decimal text and minor units. `minor_digits` is the currency's exponent.

#include <cstdint>
#include <string>
#include <string_view>

namespace lemark {

// Accepts digits with an optional decimal point, such as "12.50". Throws Error(invalid_argument) for a
// sign, exponent or separator, for a value that needs rounding, and for one above max_amount_minor.
uint64_t parse_amount(std::string_view text, unsigned minor_digits);
std::string format_amount(__int128 amount_minor, unsigned minor_digits);

}  // namespace lemark
