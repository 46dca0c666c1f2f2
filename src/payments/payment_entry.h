#pragma once

#include <deque>

#include "client/client.h"
#include "payments/alias_entry.h"
#include "payments/resend_rules.h"

namespace lemark {

// A committed entry, with what its payload says about ISO 20022 payments.
struct PaymentEntry {
  explicit PaymentEntry(const SignedTransfer& transfer);

  Receipt receipt;
  // At most one of these four is set.
  std::optional<RecordedPayment> payment;
  std::optional<AliasEntry> alias;
  std::vector<RecordedPayment> marker_records;
  std::optional<RecordedPayment> unreadable_payment;
};

// Returns the index of the entry that `receipt` is a duplicate of, or 0.
LogIndex get_original_index(const Receipt& receipt);

// Reads entries, and caches the latest ones, since each read makes a replica parse a whole frame. The cache
// is invalid once the client has adopted a disaster recovery.
class PaymentEntryReader {
 public:
  // `client` must outlive the reader.
  explicit PaymentEntryReader(Client& client) : client_(client) {}

  // Blocks, and throws the errors of the client. Calls `handle_entry` once per index, in any order.
  void read_entries(const std::set<LogIndex>& indexes,
                    const std::function<void(const PaymentEntry&)>& handle_entry);
  // Returns the holds of each of `references`, in order.
  std::vector<std::vector<PaymentEntry>> read_holds(const std::vector<std::string_view>& references);
  const PaymentEntry& cache_entry(const SignedTransfer& transfer);
  Client& get_client() const { return client_; }

 private:
  Client& client_;
  std::map<LogIndex, PaymentEntry> entries_;
  std::deque<LogIndex> insertion_order_;
};

}  // namespace lemark
