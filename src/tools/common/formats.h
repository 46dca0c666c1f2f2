#pragma once

// Amounts, times and leaves as users type and read them. Parsers throw Error(invalid_argument).

#include <nlohmann/json.hpp>
#include <string>

#include "api/requests.h"

namespace lemark {

using Json = nlohmann::ordered_json;

// Throws unless `code` is a currency of the ledger.
uint8_t get_minor_digits(const Configuration& configuration, std::string_view code);

// Parses a decimal such as "12.50" into minor units. Refuses signs, group separators and any rounding.
uint64_t parse_amount(std::string_view text, uint8_t minor_digits);
std::string format_amount(int64_t amount_minor, uint8_t minor_digits);

// Parses RFC 3339. A space may replace the "T"; a date alone, or a time without an offset, is in UTC.
Timestamp parse_timestamp(std::string_view text);
// RFC 3339 in UTC, with as many fractional digits as needed.
std::string format_timestamp(Timestamp timestamp);

std::string_view format_status(TransferStatus status);
std::string_view format_operation(Operation operation);

// The fields of a leaf. A transfer has `outcome` ("settled" or "rejected"), and `reason_code` if rejected.
Json describe_leaf(const Configuration& configuration, const Leaf& leaf);
// Prints `value` and a newline to standard output.
void print_json(const Json& value);

}  // namespace lemark
