#pragma once

// Every operation of the ledger. Parsing, execution, leaves and reports look an operation up here, and have
// no case of their own for it. docs/architecture.md says how to add one.

#include <span>

#include "operations/operation_state.h"
#include "operations/outcome.h"

namespace lemark {

// What execution reads of a request that has passed validation and the duplicate check.
struct OperationFields {
  std::string_view member;
  HashedAccountName debtor_account;
  HashedAccountName creditor_account;
  std::string_view currency;
  uint64_t amount_minor = 0;
  Operation operation = Operation::transfer;
  bool is_behind_queue = false;  // Queued payments have the first claim to the debtor's funds.
  ByteView payload;
};

struct OperationDefinition {
  Operation operation = Operation::transfer;
  std::string_view name;  // In JSON and in reports.
  // The ledger executes no batch with the operation before governors have activated this version.
  uint32_t rules_version = 1;
  bool is_command = false;  // Its entry is an event, which a feed has only on request.
  // The JSON key of ExecutionResult::detail after `settled`, or empty if that is 0. An operation with a
  // detail moves no money, since the salt of its leaf then occupies creditor_sequence.
  std::string_view detail_name;
  // Checks creditor_account and amount_minor, whose use depends on the operation. Throws
  // Error(invalid_argument).
  void (*validate_request)(const Transfer& request) = nullptr;
  // The member owns debtor_account, which may not exist, and the ledger has the currency. A rejection changes
  // nothing. The result must depend only on the arguments.
  ExecutionResult (*execute_request)(OperationState& state, const OperationFields& fields) = nullptr;
};

// In the order of their numbers, from 1.
extern const std::span<const OperationDefinition* const> operation_table;

[[noreturn]] void throw_unknown_operation(Operation operation);

// Throws Error(invalid_argument) if this build does not have `operation`.
inline const OperationDefinition& get_operation_definition(Operation operation) {
  const size_t index = static_cast<size_t>(operation) - 1;
  if (index >= operation_table.size()) throw_unknown_operation(operation);
  return *operation_table[index];
}

// Applies the rules that all operations share, and then those of fields.operation.
ExecutionResult execute_operation(OperationState& state, const OperationFields& fields);

}  // namespace lemark
