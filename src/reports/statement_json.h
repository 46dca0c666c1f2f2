#pragma once

#include "presentation/formats.h"
#include "receipt/statement.h"

namespace lemark {

// The account, the currency, the number of entries and both balances.
Json describe_statement(const ConfigurationHistory& history, const BalanceEntry& opening,
                        const BalanceEntry& closing);

// The fields of the transfer, with the account's sequence number and balance after it.
Json describe_statement_entry(const StatementEntry& entry, uint8_t minor_digits);

}  // namespace lemark
