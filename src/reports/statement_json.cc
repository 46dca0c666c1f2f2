#include "reports/statement_json.h"

#include "reports/time_resets.h"

namespace lemark {
namespace {

Json describe_balance_entry(const BalanceEntry& balance, uint8_t minor_digits, const TimeResets& resets) {
  const bool is_recorded = !balance.receipt_text.empty();
  Json report = {{"balance", format_amount(balance.balance_minor, minor_digits)},
                 {"balance_minor", balance.balance_minor},
                 {"sequence", balance.sequence},
                 {"transaction_id", is_recorded ? Json(format_transaction_id(balance.id)) : Json()},
                 {"ledger_time", is_recorded ? Json(format_timestamp(balance.ledger_time)) : Json()}};
  const Timestamp corrected_time = resets.get_corrected_time(balance.id.index, balance.ledger_time);
  if (corrected_time < balance.ledger_time) report["reset_time"] = format_timestamp(corrected_time);
  return report;
}

}  // namespace

Json describe_statement(const ConfigurationHistory& history, const BalanceEntry& opening,
                        const BalanceEntry& closing) {
  const uint8_t minor_digits = get_minor_digits(history.get_latest(), closing.currency);
  const TimeResets resets(history);
  return {{"account", closing.account},
          {"currency", closing.currency},
          {"entry_count", closing.sequence - opening.sequence},
          {"opening", describe_balance_entry(opening, minor_digits, resets)},
          {"closing", describe_balance_entry(closing, minor_digits, resets)}};
}

Json describe_statement_entry(const StatementEntry& entry, uint8_t minor_digits) {
  const TransferFields& fields = entry.fields;
  return {{"sequence", entry.sequence},
          {"ledger_time", format_timestamp(entry.ledger_time)},
          {"transaction_id", format_transaction_id(entry.id)},
          {"member", fields.member},
          {"reference", fields.reference},
          {"debtor_account", fields.debtor_account},
          {"creditor_account", fields.creditor_account},
          {"is_credit", entry.is_credit},
          {"amount", format_amount(fields.amount_minor, minor_digits)},
          {"amount_minor", fields.amount_minor},
          {"balance", format_amount(entry.balance_minor, minor_digits)},
          {"balance_minor", entry.balance_minor}};
}

}  // namespace lemark
