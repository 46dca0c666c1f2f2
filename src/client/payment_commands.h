#pragma once

// The requests that manage open payments. Each has a random reference and the current time, and is submitted
// like a transfer. Its receipt has the outcome `settled` if the ledger has applied it.

#include "client/types.h"

namespace lemark {

// Selects the payment of `opening`, an opening event. The answer has that event while the payment is open,
// and afterwards its final leaf.
StatusQuery create_payment_query(const Receipt& opening);
// Returns `result`, the answer to that query, or Error(unavailable) if the ledger no longer has the payment.
Result<TransferAnswer> check_payment_status(const Receipt& opening, Result<TransferAnswer> result);

// A status query with a created_at also finds a conflicting use of its reference, which no command may
// change. Returns `result`, the answer for `key`, or Error(not_found) if its receipt has another created_at.
Result<TransferAnswer> check_named_payment(const ReferenceKey& key, Result<TransferAnswer> result);

// `payment` is from the payment's opening event, or from ListedPayment::get_fields.
TransferRequest create_cancel_request(const TransferFields& payment);
// A new priority moves the payment behind the others of that priority.
TransferRequest create_amend_request(const TransferFields& payment, std::optional<Priority> priority,
                                     std::optional<Timestamp> expires_at);
// `currency` is any of the ledger's, and `pause_id` is that of an OpenPaymentsAnswer.
TransferRequest create_resume_request(std::string_view member, std::string_view currency, uint64_t pause_id);

}  // namespace lemark
