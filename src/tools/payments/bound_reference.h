#pragma once

// The reference of a resend names the payment that it is bound to, unless it has an entry of its own.

#include "api/reference.h"
#include "tools/payments/payment_payload.h"

namespace lemark {

// Returns false if `transfer` must be submitted by reference, without its created_at, with which a TxId would
// pay again after the duplicate window.
inline bool apply_binding(const Binding& binding, TransferRequest& transfer) {
  transfer.reference = binding.ledger_reference;
  return is_uuid(transfer.reference);
}

// Returns the query for the ledger reference. `query` must have a ReferenceKey.
inline StatusQuery create_bound_query(const Binding& binding, StatusQuery query) {
  query.key = ReferenceKey{std::get<ReferenceKey>(query.key).member, binding.ledger_reference};
  query.include_receipt = true;
  return query;
}

// True if `answer`, the status of the ledger reference, is also that of the resend. A doubtful resend has
// AM05 unless it is the one that executed.
inline bool is_status_of_resend(const Binding& binding, const TransferAnswer& answer) {
  return binding.is_certain ||
         (answer.receipt &&
          compute_payload_key(answer.receipt->get_transfer().fields.payload_digest) == binding.payload_key);
}

}  // namespace lemark
