#pragma once

// Amounts and times as spreadsheets and people write them. Each function throws
// Error(invalid_argument) for a value that is malformed or has two readings.

#include "payments/instruction.h"
#include "receipt/configuration.h"

namespace lemark {

// Accepts a decimal point or comma, digit grouping, and the code or symbol of `currency`.
// Without `decimal_mark`, "1,234" and "1.234" are ambiguous.
uint64_t parse_localized_amount(std::string_view text, const CurrencyRecord& currency,
                                std::optional<char> decimal_mark);

// Accepts ISO 8601, numeric dates and English month names, with an optional time and UTC offset.
// Without `date_order`, "01/02/2027" is ambiguous.
Timestamp parse_localized_time(std::string_view text, DateOrder date_order, absl::TimeZone time_zone,
                               std::string_view field_name = "created_at");

// The decimal mark that a valid amount has, or that its digit grouping implies.
std::optional<char> find_decimal_mark(std::string_view text);
// True if further digits would make a valid amount invalid or leave its value unchanged.
bool is_complete_amount(std::string_view text, const CurrencyRecord& currency, bool is_decimal_mark_known);
// The order of a date that starts with two numbers, if only one of them can be the month or it has dots.
DateOrder find_date_order(const std::string& text);

}  // namespace lemark
