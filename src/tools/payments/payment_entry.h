#pragma once

#include "client/client.h"
#include "tools/payments/alias_entry.h"
#include "tools/payments/resend_rules.h"

namespace lemark {

// A committed entry, with what its payload says about ISO 20022 payments.
struct PaymentEntry {
  explicit PaymentEntry(const SignedTransfer& transfer);

  Receipt receipt;
  // At most one of these three is set.
  std::optional<RecordedPayment> payment;
  std::optional<AliasEntry> alias;
  std::vector<RecordedPayment> marker_records;
};

// Returns the index of the entry that `receipt` is a duplicate of, or 0.
LogIndex get_original_index(const Receipt& receipt);

// Blocks, and throws the errors of the client.
std::map<LogIndex, PaymentEntry> read_payment_entries(Client& client, const std::set<LogIndex>& indexes);

}  // namespace lemark
