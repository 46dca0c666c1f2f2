#pragma once

// The search for the committed payments that a transfer with an identity may repeat.

#include "api/requests.h"
#include "receipt/payment_identity.h"

namespace lemark {

constexpr size_t max_searched_payment_count = 4096;

struct SearchedPayment {
  PaymentIdentity identity;
  // Only a flagged identity, or one with the same nonzero message_key, counts as colliding with `identity`.
  bool same_message_or_flagged = false;
};

struct PaymentQuery {
  std::string member;
  std::vector<SearchedPayment> payments;  // 1 to max_searched_payment_count.
  // Omits the entries before it. The answer may still have markers from before format version 4.
  LogIndex first_index = 0;
  LogIndex min_commit_index = 0;
  std::string caller_name;  // As in StatusQuery.
};

struct PaymentCandidate {
  LogIndex index = 0;
  PaymentIdentity identity;
  bool is_marker = false;  // The entry is a message marker, and `identity` is that of one of its records.

  bool operator==(const PaymentCandidate&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.index, self.identity, self.is_marker); }
};

struct PaymentAnswer {
  // Each identity that collides with any payment of the query, once, in index order.
  std::vector<PaymentCandidate> candidates;
  EntryId searched_id;  // `candidates` is complete through this committed entry.
  LogIndex commit_index = 0;

  // If true, the search continues with first_index = searched_id.index + 1.
  bool has_next_page() const { return searched_id.index < commit_index; }
};

}  // namespace lemark
