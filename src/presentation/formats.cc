#include "presentation/formats.h"

#include "operations/operation_table.h"
#include "receipt/leaf_salt.h"

namespace lemark {
namespace {

constexpr std::array<std::string_view, 3> priority_names = {"urgent", "high", "normal"};

void describe_transfer(const Configuration& configuration, const TransferBody& transfer, Json& output) {
  const TransferFields& fields = transfer.fields;
  const ExecutionResult result = remove_salt(transfer);
  if (result.outcome == Outcome::settled) {
    output["outcome"] = get_operation_definition(fields.operation).is_command ? "applied" : "settled";
  } else if (result.outcome == Outcome::queued) {
    output["outcome"] = "open";
    output["payment_state"] = format_payment_state(PaymentState::queued);
  } else {
    output["outcome"] = "rejected";
    output["reason_code"] = get_reason_code(result.outcome);
    output["reason"] = describe_outcome(result.outcome);
  }
  if (result.outcome == Outcome::duplicate) output["original_index"] = result.detail;
  output["operation"] = format_operation(fields.operation);
  output["member"] = fields.member;
  output["reference"] = fields.reference;
  output["created_at"] = format_timestamp(fields.created_at);
  output["debtor_account"] = fields.debtor_account;
  output["creditor_account"] = fields.creditor_account;
  if (const CurrencyRecord* currency = configuration.find_currency(fields.currency)) {
    output["amount"] = format_amount(fields.amount_minor, currency->minor_digits);
  }
  output["amount_minor"] = fields.amount_minor;
  output["currency"] = fields.currency;
  output["debtor_sequence"] = result.debtor_sequence;
  output["creditor_sequence"] = result.creditor_sequence;
  const std::string_view detail_name = get_operation_definition(fields.operation).detail_name;
  if (!detail_name.empty() && result.outcome == Outcome::settled)
    output[std::string(detail_name)] = result.detail;
  output["payload_sha256"] = to_hex(fields.payload_digest);
}

}  // namespace

uint8_t get_minor_digits(const Configuration& configuration, std::string_view code) {
  if (const CurrencyRecord* currency = configuration.find_currency(code)) return currency->minor_digits;
  std::vector<std::string_view> codes;
  codes.reserve(configuration.currencies.size());
  for (const CurrencyRecord& currency : configuration.currencies) codes.push_back(currency.code);
  throw_error(ErrorCode::invalid_argument, "currency '{}' is not one of the ledger's: {}", code,
              fmt::join(codes, ", "));
}

uint64_t parse_amount_option(std::string_view text, uint8_t minor_digits) {
  const uint64_t amount_minor = parse_amount(text, minor_digits);
  if (const size_t point_offset = text.find('.');
      point_offset != std::string_view::npos && text.size() - point_offset - 1 > minor_digits) {
    throw_error(
        ErrorCode::invalid_argument,
        "amount {} has more than the currency's {} decimal places; a thousands separator is not accepted",
        quote_text(text), minor_digits);
  }
  return amount_minor;
}

std::string_view format_status(TransferStatus status) {
  constexpr std::array names = {"unknown", "pending", "committed", "invalid", "expired"};
  return names.at(static_cast<size_t>(status));
}

std::string_view format_operation(Operation operation) { return get_operation_definition(operation).name; }

std::string_view format_payment_state(PaymentState state) {
  constexpr std::array names = {"queued", "paused", "cancelling"};
  return names.at(static_cast<size_t>(state) - 1);
}

std::string_view format_priority(Priority priority) {
  return priority_names.at(static_cast<size_t>(priority));
}

Priority parse_priority(std::string_view name) {
  const auto* match = std::ranges::find(priority_names, name);
  if (match == priority_names.end()) {
    throw_error(ErrorCode::invalid_argument, "priority {} is not one of {}", quote_text(name),
                fmt::join(priority_names, ", "));
  }
  return static_cast<Priority>(match - priority_names.begin());
}

Json describe_leaf(const Configuration& configuration, const Leaf& leaf) {
  constexpr std::array kind_names = {"genesis",  "transfer",   "checkpoint",    "term_start", "nonce",
                                     "snapshot", "governance", "configuration", "key_import", "event"};
  Json output = {{"transaction_id", format_transaction_id(leaf.id)},
                 {"index", leaf.id.index},
                 {"kind", kind_names.at(static_cast<size_t>(leaf.kind))},
                 {"ledger_time", format_timestamp(leaf.ledger_time)}};
  if (const auto* transfer = std::get_if<TransferBody>(&leaf.body)) {
    describe_transfer(configuration, *transfer, output);
  }
  return output;
}

Json describe_open_payment(const Configuration& configuration, const ListedPayment& payment) {
  Json output = {{"index", payment.index},
                 {"payment_state", format_payment_state(payment.state)},
                 {"reference", payment.reference},
                 {"created_at", format_timestamp(payment.created_at)},
                 {"debtor_account", payment.debtor_account},
                 {"creditor_account", payment.creditor_account}};
  if (const CurrencyRecord* currency = configuration.find_currency(payment.currency))
    output["amount"] = format_amount(payment.amount_minor, currency->minor_digits);
  output["amount_minor"] = payment.amount_minor;
  output["currency"] = payment.currency;
  output["priority"] = format_priority(payment.priority);
  output["position"] = payment.position;
  output["expires_at"] = format_timestamp(payment.expires_at);
  return output;
}

Json describe_balance(const BalanceQuery& query, const BalanceAnswer& answer, uint8_t minor_digits) {
  return {{"account", query.account},
          {"currency", query.currency},
          {"balance", format_amount(answer.balance_minor, minor_digits)},
          {"balance_minor", answer.balance_minor},
          {"debit_cap_minor", answer.debit_cap_minor},
          {"sequence", answer.sequence},
          {"commit_index", answer.commit_index}};
}

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

}  // namespace lemark
