#pragma once

#include <functional>

#include "client/client.h"
#include "receipt/statement.h"

namespace lemark {

struct StatementRequest {
  std::string account;
  std::string currency;
  BalanceEntry opening;    // The default is the account's start.
  std::string closing_id;  // An existing balance entry, or empty.
  // The period that the statement must span. Both are ledger times, and inclusive.
  std::optional<Timestamp> start_time;
  std::optional<Timestamp> end_time;
  // Without closing_id, the account's owner records a new balance if no existing one ends the period.
  bool may_record_balance = true;
  // Runs after each page of the feed, with the number of entries that the statement has so far. It may throw.
  std::function<void(uint64_t entry_count)> report_progress = [](uint64_t) {};
};

struct StatementBalances {
  BalanceEntry opening;
  BalanceEntry closing;
  CursorCodec cursor_codec;         // From before the selection, so that a later recovery fails the export.
  bool is_closing_new = false;      // The closing balance was recorded for this statement.
  bool ends_before_period = false;  // Transfers up to end_time may follow the closing balance.

  uint64_t get_entry_count() const { return closing.sequence - opening.sequence; }
};

enum class PeriodBound : uint8_t { start, end };

// Parses the UTC date or time `text` of the parameter `name`. A period includes the whole of a date.
Timestamp parse_period_bound(const std::string& name, const std::string& text, PeriodBound bound);

// A close_statement request with a random reference.
TransferRequest create_balance_request(const std::string& account, const std::string& currency);

// Reads the balance that the entry with `transaction_id` has recorded. Throws if it is of another account.
BalanceEntry read_opening_balance(Client& client, const StatementRequest& request,
                                  std::string_view transaction_id);

// Unless it records a balance, the statement ends at an existing one, or after a transfer.
StatementBalances select_balances(Client& client, const StatementRequest& request);

// Passes the parts of the statement file to `write_text`. The caller verifies it.
void export_statement(Client& client, const StatementRequest& request, const StatementBalances& balances,
                      const std::function<void(std::string_view)>& write_text);

// A disaster recovery during an export can have revoked entries that verify under `history`. Throws then.
void require_same_recoveries(ClientContext& context, const ConfigurationHistory& history);

}  // namespace lemark
