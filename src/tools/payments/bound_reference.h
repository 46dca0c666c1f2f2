#pragma once

// The reference of a resend names the payment that it is bound to, unless it has an entry of its own.

#include "api/reference.h"
#include "tools/payments/payment_payload.h"

namespace lemark {

// For a transfer without an entry of its own, unless `binding.may_execute`.
inline Error create_doubtful_resend_error(const Binding& binding) {
  return {ErrorCode::invalid_argument,
          fmt::format("the reference got AM05 as a possible resend of {}; use a new reference to pay",
                      binding.ledger_reference)};
}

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

// True if `answer`, the status of the ledger reference, is that of the resend, whatever the entry's payload.
// A doubtful resend has AM05 unless it is the one that executed.
inline bool is_status_of_resend(const Binding& binding, const TransferAnswer& answer) {
  if (!answer.receipt) return binding.is_certain && !answer.id;
  return binding.value_key == 0 ||
         compute_payload_key(answer.receipt->get_transfer().fields.payload_digest) == binding.payload_key;
}

// True if `entry`, that of the ledger reference, is the resend's payment. Another payment can have used the
// reference first, and a recurring one can have reused a TxId.
inline bool is_entry_of_resend(const Binding& binding, const SignedTransfer& entry) {
  const std::optional<PaymentIdentity> identity = find_payment_identity(entry);
  return binding.is_certain && identity && identity->value_key == binding.value_key &&
         (is_uuid(binding.ledger_reference) || identity->date_key == binding.date_key) &&
         (identity->creditor_key == binding.creditor_key ||
          identity->instructed_agent_key == binding.instructed_agent_key);
}

}  // namespace lemark
