#pragma once

// The list of a member's open payments.

#include "api/requests.h"

namespace lemark {

constexpr uint32_t max_listed_payment_count = 1024;

struct OpenPaymentsQuery {
  std::string member;
  LogIndex after_index = 0;  // The page starts after the payment with this index.
  uint32_t max_count = max_listed_payment_count;
  LogIndex min_commit_index = 0;
};

struct ListedPayment {
  LogIndex index = 0;  // Of its opening event.
  std::string reference;
  Timestamp created_at = 0;
  std::string debtor_account;
  std::string creditor_account;
  uint64_t amount_minor = 0;
  std::string currency;
  Digest payload_digest{};
  PaymentState state = PaymentState::queued;
  Priority priority = Priority::normal;
  LogIndex position = 0;  // Within its account and priority, the lowest is first.
  Timestamp expires_at = 0;

  // The views point into this object.
  TransferFields get_fields() const {
    return {get_account_owner(debtor_account),
            Operation::transfer,
            reference,
            created_at,
            debtor_account,
            creditor_account,
            amount_minor,
            currency,
            payload_digest};
  }
  bool operator==(const ListedPayment&) const = default;
  static auto tie_fields(auto& self) {
    return std::tie(self.index, self.reference, self.created_at, self.debtor_account, self.creditor_account,
                    self.amount_minor, self.currency, self.payload_digest, self.state, self.priority,
                    self.position, self.expires_at);
  }
};

struct OpenPaymentsAnswer {
  std::vector<ListedPayment> payments;  // In index order.
  bool has_more = false;                // The next page starts after the last of `payments`.
  uint64_t pause_id = 0;                // If not 0, the member's payments wait for resume_payments with it.
  LogIndex commit_index = 0;
};

}  // namespace lemark
