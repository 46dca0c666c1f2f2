#pragma once

#include "api/payment_search.h"
#include "history/history.h"

namespace lemark {

// A page ends with the frame that reaches either limit.
struct PaymentPageLimits {
  size_t candidate_count = 8192;
  size_t decoded_entry_count = size_t{1} << 18;  // About a second.
};

struct PaymentPage {
  std::vector<PaymentCandidate> candidates;  // As in PaymentAnswer.
  LogIndex last_index = 0;                   // `candidates` is complete through it.
};

// Searches the entries from query.first_index through at most `last_index`. It blocks like a method of
// History, and throws an Error rather than omit a candidate.
PaymentPage find_payment_page(const History& history, const PaymentQuery& query, LogIndex last_index,
                              const PaymentPageLimits& limits = {});

}  // namespace lemark
