#pragma once

// Ledger data as users read it.

#include <nlohmann/json.hpp>
#include <string>

#include "api/open_payments.h"
#include "api/requests.h"
#include "common/text.h"
#include "receipt/amount.h"

namespace lemark {

using Json = nlohmann::ordered_json;

// Throws unless `code` is a currency of the ledger.
uint8_t get_minor_digits(const Configuration& configuration, std::string_view code);
// parse_amount that also refuses zeros beyond the currency's decimal places, since "1.250" may mean 1250.
uint64_t parse_amount_option(std::string_view text, uint8_t minor_digits);

std::string_view format_status(TransferStatus status);
std::string_view format_operation(Operation operation);

std::string_view format_payment_state(PaymentState state);
std::string_view format_priority(Priority priority);
// Throws Error(invalid_argument) unless `name` is "urgent", "high" or "normal".
Priority parse_priority(std::string_view name);

// The fields of a leaf. A transfer has `outcome` ("settled" or "rejected"), and `reason_code` if rejected. An
// opening event has "open" and a `payment_state`, and a command has "applied" instead of "settled".
Json describe_leaf(const Configuration& configuration, const Leaf& leaf);
Json describe_open_payment(const Configuration& configuration, const ListedPayment& payment);
Json describe_balance(const BalanceQuery& query, const BalanceAnswer& answer, uint8_t minor_digits);
// Prints `value` and a newline to standard output.
void print_json(const Json& value);

}  // namespace lemark
