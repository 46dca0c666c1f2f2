#pragma once

#include "payments/payment_payload.h"

namespace lemark {

// Release 1.2.0 answered a resend under the reference of its original, and used up the resend's own reference
// with an entry of the amount 0 whose payload has these fields.
struct AliasEntry {
  bool is_expired = false;  // The resend has got DT01.
  std::string ledger_reference;
  bool is_certain = true;   // Otherwise a date or another value differs from that of the original.
  int64_t payload_key = 0;  // Of the resend, for compute_payload_key.
  TransactionKeys keys;     // Of the resend. Only those of tie_fields are set.

  static auto tie_fields(auto& self) {
    return std::tie(self.is_expired, self.ledger_reference, self.is_certain, self.payload_key,
                    self.keys.value_key, self.keys.date_key, self.keys.creditor_key,
                    self.keys.instructed_agent_key);
  }
};

// False if the fields exclude an alias entry. Otherwise parse_alias_entry decides.
bool may_be_alias_entry(const Receipt& receipt);
// Returns nothing for any other entry.
std::optional<AliasEntry> parse_alias_entry(const SignedTransfer& entry);

}  // namespace lemark
