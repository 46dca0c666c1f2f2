#pragma once

// What the operations with OperationDefinition::has_original share.

#include "operations/operation_table.h"

namespace lemark {

constexpr uint32_t return_rules_version = 2;

// A payment whose returns are less than its amount. Nearly all returns are of the whole amount, and leave no
// record in memory.
struct PartialReturn {
  static constexpr TableNumber table_number = 11;

  RecordKey key;  // That of the OriginalPayment.
  uint64_t returned_minor = 0;
};

// The number of one payee's PartialReturn records, unless that is 0.
struct PartialReturnCount {
  static constexpr TableNumber table_number = 12;

  RecordKey key;  // compute_queue_key of the member.
  uint64_t count = 0;
};

enum class PaymentParty : uint8_t { payer, payee };

// Returns the request's original, if `sender` of it has sent the request to the other party in its currency.
const OriginalPayment* find_matching_original(const OperationState& state, const OperationFields& request,
                                              PaymentParty sender);

// Throws Error(invalid_argument) unless `request` has a recipient and no amount.
void validate_message_request(const Transfer& request);

}  // namespace lemark
