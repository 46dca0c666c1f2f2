#pragma once

#include "payments/payment_entry.h"

namespace lemark {

// What a used reference stands for. It depends only on committed entries, so it is final on every host.
struct ResolvedReference {
  PaymentEntry first_entry;
  std::optional<PaymentEntry> original;  // If first_entry is a duplicate or an alias entry that names one.

  bool is_resend() const { return first_entry.alias || get_original_index(first_entry.receipt) != 0; }
  // True if `request` is the transaction of first_entry.
  bool has_transaction(const PaymentTransaction& request) const;
  // Returns the entry whose status that transaction has, or nothing if it is a resend with AM05.
  std::optional<Receipt> find_payment() const;
};

// Returns one result for each of `first_uses`, by its index. Blocks, and throws the errors of the client.
std::map<LogIndex, ResolvedReference> resolve_used_references(PaymentEntryReader& reader,
                                                              const std::set<LogIndex>& first_uses);

}  // namespace lemark
