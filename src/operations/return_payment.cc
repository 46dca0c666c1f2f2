// A transfer from the payee of a settled payment to its payer. A payment's returns never exceed its amount.

#include "operations/open_payment.h"
#include "operations/original_payment.h"

namespace lemark {
namespace {

void validate_return_request(const Transfer& request) {
  get_operation_definition(Operation::transfer).validate_request(request);
}

PartialReturnCount read_partial_return_count(OperationState& state, std::string_view member) {
  const RecordKey key = compute_queue_key(member);
  const PartialReturnCount* record = state.get_table<PartialReturnCount>().find_record(key);
  return record != nullptr ? *record : PartialReturnCount{key};
}

void store_partial_return_count(OperationState& state, const PartialReturnCount& record) {
  KeyedTable<PartialReturnCount>& table = state.get_table<PartialReturnCount>();
  record.count == 0 ? table.erase_record(record.key) : table.store_record(record);
}

ExecutionResult return_payment(OperationState& state, const OperationFields& fields) {
  const OriginalPayment* original = find_matching_original(state, fields, PaymentParty::payee);
  if (original == nullptr) return {Outcome::unknown_original};
  if (state.is_original_returned()) return {Outcome::already_returned};
  KeyedTable<PartialReturn>& returns = state.get_table<PartialReturn>();
  const PartialReturn* previous = returns.find_record(original->key);
  const bool is_first = previous == nullptr;
  const uint64_t returned_minor = (is_first ? 0 : previous->returned_minor) + fields.amount_minor;
  if (returned_minor > original->amount_minor) return {Outcome::excessive_return};
  const bool is_last = returned_minor == original->amount_minor;
  PartialReturnCount partial_count = read_partial_return_count(state, fields.member);
  if (is_first && !is_last && partial_count.count >= state.get_partial_return_limit())
    return {Outcome::return_limit_reached};

  ExecutionResult result = get_operation_definition(Operation::transfer).execute_request(state, fields);
  if (result.outcome != Outcome::settled) return result;
  if (is_last) {
    state.mark_original_returned();
    if (!is_first) returns.erase_record(original->key);
  } else {
    returns.store_record({original->key, returned_minor});
  }
  if (is_first != is_last) {
    is_first ? ++partial_count.count : --partial_count.count;
    store_partial_return_count(state, partial_count);
  }
  result.detail = static_cast<int64_t>(original->index);
  return result;
}

}  // namespace

extern constinit const OperationDefinition return_payment_operation{
    .operation = Operation::return_payment,
    .name = "return_payment",
    .rules_version = return_rules_version,
    .has_original = true,
    .detail_name = "payment_index",
    .validate_request = validate_return_request,
    .execute_request = return_payment,
};

}  // namespace lemark
