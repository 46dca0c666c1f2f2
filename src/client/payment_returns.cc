#include "client/payment_returns.h"

#include <absl/strings/ascii.h>

#include "api/foreign_transfers.h"
#include "common/clock.h"
#include "common/text.h"
#include "crypto/random_text.h"

namespace lemark {
namespace {

constexpr size_t reason_code_size = 4;
constexpr std::string_view reason_key = R"(,"reason":")";

bool is_reason_code(std::string_view text) {
  return text.size() == reason_code_size && std::ranges::all_of(text, [](char character) {
           return absl::ascii_isupper(character) || absl::ascii_isdigit(character);
         });
}

bool can_be_returned(const Receipt& receipt) {
  return is_settled_transfer(receipt.get_leaf()) &&
         receipt.get_transfer().fields.operation == Operation::transfer;
}

// The payload names the payment, so that the same reference for another payment is no replay.
TransferRequest create_related_request(Operation operation, const Receipt& payment, std::string_view reason,
                                       std::string_view further_fields = "") {
  validate_reason_code(reason);
  if (!can_be_returned(payment)) {
    throw_error(ErrorCode::invalid_argument, "transaction {} is not a settled transfer",
                format_transaction_id(payment.get_leaf().id));
  }
  TransferRequest request{
      .operation = operation, .reference = generate_random_hex(16), .created_at = get_current_timestamp()};
  address_request(payment, request);
  request.payload = fmt::format(R"({{"payment_digest":"{}"{}{}}})",
                                to_hex(request.condition.original.get_transfer_digest()), further_fields,
                                reason.empty() ? "" : fmt::format("{}{}\"", reason_key, reason));
  return request;
}

}  // namespace

void validate_reason_code(std::string_view reason) {
  if (reason.empty() || is_reason_code(reason)) return;
  throw_error(ErrorCode::invalid_argument,
              "reason {} is not an ISO 20022 code of four upper-case letters or digits, such as DUPL",
              quote_text(reason));
}

Receipt select_settled_payment(std::string_view member, Operation operation, const ReferenceKey& key,
                               const Result<TransferAnswer>& status) {
  // A replica refuses the query both if the transfer does not exist and if it is between other members.
  if (const auto* error = std::get_if<Error>(&status); error != nullptr && !is_foreign_transfer_error(*error))
    throw *error;
  const auto* answer = std::get_if<TransferAnswer>(&status);
  const bool is_payer = operation == Operation::recall_payment;
  if (answer != nullptr && answer->receipt && can_be_returned(*answer->receipt)) {
    const TransferFields fields = answer->receipt->get_transfer().fields;
    if (get_account_owner(is_payer ? fields.debtor_account : fields.creditor_account) == member)
      return *answer->receipt;
  }
  throw_error(ErrorCode::not_found, "{} has no settled payment{} with the reference {}{}", key.member,
              is_payer ? "" : fmt::format(" to {}", member), quote_text(key.reference),
              is_payer && answer != nullptr && answer->is_open() ? "; it is open, so cancel it instead" : "");
}

void address_request(const Receipt& payment, TransferRequest& request) {
  const TransferFields fields = payment.get_transfer().fields;
  const bool is_from_payer = request.operation == Operation::recall_payment;
  request.debtor_account = is_from_payer ? fields.debtor_account : fields.creditor_account;
  request.creditor_account = is_from_payer ? fields.creditor_account : fields.debtor_account;
  request.currency = fields.currency;
  request.condition.original = OriginalReceipt(payment.format_text());
}

TransferRequest create_return_request(const Receipt& payment, const ReturnOptions& options) {
  TransferRequest request = create_related_request(Operation::return_payment, payment, options.reason);
  request.amount_minor = options.amount_minor.value_or(payment.get_transfer().fields.amount_minor);
  // With 35 characters at most, it is valid as an identifier of ISO 20022.
  request.reference = !options.reference.empty()
                          ? options.reference
                          : "RTR-" + to_hex(request.condition.original.get_transfer_digest()).substr(0, 30);
  return request;
}

TransferRequest create_recall_request(const Receipt& payment, std::string_view reason) {
  return create_related_request(Operation::recall_payment, payment, reason);
}

TransferRequest create_recall_refusal(const Receipt& payment, std::string_view reason) {
  return create_related_request(Operation::answer_recall, payment, reason, R"(,"status":"RJCR")");
}

std::string find_payload_reason(std::string_view payload) {
  const size_t offset = payload.starts_with('{') ? payload.find(reason_key) : std::string_view::npos;
  if (offset == std::string_view::npos) return "";
  const std::string_view reason = payload.substr(offset + reason_key.size(), reason_code_size);
  return is_reason_code(reason) ? std::string(reason) : "";
}

}  // namespace lemark
