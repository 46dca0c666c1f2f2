#pragma once

// The reference of a resend names the payment that it is bound to, unless it has a payment of its own.

#include "api/reference.h"
#include "client/client.h"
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

// A reference that is no UUID can be used again after the duplicate window. Returns the keys that can find
// the original of a resend with `created_at` behind such a use, of which the last is to be tried first.
std::vector<ReferenceKey> list_earlier_use_keys(const std::string& member, const Binding& binding,
                                                Timestamp created_at);

// Reads the status of `query`, which must have a ReferenceKey. If that is the reference of a resend, by its
// alias entry or else by `stored_binding`, the answer is the status of its payment, with the receipt. A
// resend that has been refused is `unknown`. Another member's reference has the status of its own entry.
void read_bound_status(Client& client, const StatusQuery& query, const std::optional<Binding>& stored_binding,
                       ReplicaId replica, Callback<TransferAnswer> callback);

}  // namespace lemark
