#pragma once

// The requests that concern a settled payment. Submit each with Client::submit_by_reference. If it is
// accepted, its outcome is `settled`, and its `detail` is the payment's index.

#include "client/types.h"

namespace lemark {

struct ReturnOptions {
  std::optional<uint64_t> amount_minor;  // The default is the payment's whole amount.
  // The default depends only on the payment, so a repeated call is a replay. A further return needs its own.
  std::string reference;
  std::string reason;  // Empty, or an ISO 20022 code, such as FOCR after a recall.
};

// `payment` is the receipt of a settled transfer. Each throws Error(invalid_argument) if it is not, or if
// `reason` is malformed. The payee sends a return or a refusal, and the payer a recall.
TransferRequest create_return_request(const Receipt& payment, const ReturnOptions& options = {});
TransferRequest create_recall_request(const Receipt& payment, std::string_view reason = "");
TransferRequest create_recall_refusal(const Receipt& payment, std::string_view reason = "");

// `status` is the result of a status query for `key`, with its receipt. Returns that receipt if `member` can
// send `operation` for it. Otherwise it throws Error(not_found), or the error of a failed query.
Receipt select_settled_payment(std::string_view member, Operation operation, const ReferenceKey& key,
                               const Result<TransferAnswer>& status);
// Sets the accounts, the currency and the original of `request`, from its operation and `payment`.
void address_request(const Receipt& payment, TransferRequest& request);
// Returns the reason of a payload that these functions have written, or "".
std::string find_payload_reason(std::string_view payload);
// Throws Error(invalid_argument) unless `reason` is empty, or has four upper-case letters or digits.
void validate_reason_code(std::string_view reason);

}  // namespace lemark
