#include "payments/resend_resolver.h"

#include "client/original_transfer.h"
#include "payments/blocking_calls.h"
#include "payments/resolved_reference.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

using StepAction = decltype(TransactionStep::action);

TransferCondition create_searched_condition(const TransactionProgress& progress, EntryId searched_id,
                                            std::optional<LogIndex> duplicate_of) {
  return {true, progress.instruction->get_identity(), searched_id, duplicate_of};
}

bool is_unchanged_payment(const TransactionProgress& progress, const Receipt& first_use) {
  return get_original_index(first_use) == 0 &&
         has_same_content(progress.instruction->transfer, first_use.get_transfer().fields);
}

InstructionAnswer answer_used_reference(const TransactionProgress& progress, const ResolvedReference& use) {
  if (!use.has_transaction(progress.instruction->get_transaction()))
    return progress.duplicate_entry.value_or(create_other_content_answer(use.first_entry.receipt));
  if (const std::optional<Receipt> payment = use.find_payment())
    return progress.create_answer(*payment, true);
  return {.reason_code = "AM05", .reason = use.describe_refusal()};
}

// An answer requires an entry with the transaction's keys, which stops its resends under other references.
bool may_need_record(const TransactionProgress& progress, const ResolvedReference& use) {
  const std::optional<RecordedPayment>& payment = use.first_entry.payment;
  return !progress.duplicate_entry && !progress.denial &&
         !(payment && TransactionKeys::tie_fields(payment->transaction.keys) ==
                          TransactionKeys::tie_fields(progress.instruction->keys));
}

StepAction decide_unused_reference(const TransactionProgress& progress, EntryId searched_id,
                                   std::optional<LogIndex> duplicate_of) {
  const PaymentInstruction& instruction = *progress.instruction;
  if (progress.denial) return *progress.denial;
  if (duplicate_of) return create_searched_condition(progress, searched_id, duplicate_of);
  if (instruction.identifiers.resend_flag == ResendFlag::duplicate)
    return InstructionAnswer{.reason_code = "AG09", .reason = "CpyDplct is DUPL, but no original was found"};
  if (instruction.has_early_expiry) {
    return InstructionAnswer{
        .reason_code = "DT01",
        .reason = "XpryDtTm precedes the end of the duplicate window, so the ledger cannot enforce it"};
  }
  if (progress.has_expired) return create_expired_answer();
  return create_searched_condition(progress, searched_id, std::nullopt);
}

}  // namespace

InstructionAnswer TransactionProgress::create_answer(const Receipt& receipt, bool is_replay) const {
  for (const auto& attempt : attempts) is_replay = is_replay && attempt->resolve_replay(receipt.get_leaf());
  return {.receipt = receipt, .is_replay = is_replay};
}

ResendResolver::ResendResolver(Client& client)
    : client_(client), recovery_salt_(get_recovery_salt(client)), reader_(client), search_(reader_) {}

std::vector<std::optional<Receipt>> ResendResolver::look_up_references(
    const std::vector<const TransactionProgress*>& transactions) {
  std::vector<size_t> indexes;
  std::vector<std::string> references;
  for (size_t index = 0; index < transactions.size(); ++index) {
    if (!transactions[index]->requires_lookup() || transactions[index]->is_reference_unused) continue;
    indexes.push_back(index);
    references.push_back(transactions[index]->instruction->transfer.reference);
  }
  std::vector<std::optional<Receipt>> first_uses(transactions.size());
  auto index = indexes.begin();
  for (std::optional<Receipt>& receipt : find_first_uses(client_, references))
    first_uses[*index++] = std::move(receipt);
  return first_uses;
}

std::vector<TransactionStep> ResendResolver::decide_steps(
    const std::vector<const TransactionProgress*>& transactions) {
  const std::vector<std::optional<Receipt>> first_uses = look_up_references(transactions);
  std::set<LogIndex> compared_indexes;
  for (size_t index = 0; index < transactions.size(); ++index) {
    const std::optional<Receipt>& first_use = first_uses[index];
    const TransactionProgress& progress = *transactions[index];
    if (first_use && !is_unchanged_payment(progress, *first_use))
      compared_indexes.insert(first_use->get_index());
    if (const TransferRequest& transfer = progress.instruction->transfer; progress.duplicate_entry) {
      reader_.cache_entry({.receipt = progress.duplicate_entry->receipt.value(),
                           .payload = to_bytes(to_byte_view(transfer.payload)),
                           .condition = transfer.condition});
    }
  }
  const std::map<LogIndex, ResolvedReference> uses = resolve_used_references(reader_, compared_indexes);

  std::vector<TransactionStep> steps(transactions.size());
  std::vector<size_t> searched_indexes;
  std::vector<PaymentSearch::Query> queries;
  for (size_t index = 0; index < transactions.size(); ++index) {
    const TransactionProgress& progress = *transactions[index];
    const std::optional<Receipt>& first_use = first_uses[index];
    const auto use = first_use ? uses.find(first_use->get_index()) : uses.end();
    StepAction& action = steps[index].action;
    if (!progress.requires_lookup()) {
      action = progress.instruction->transfer.condition;
    } else if (first_use && use == uses.end()) {
      action = progress.create_answer(*first_use, true);
    } else if (first_use && !may_need_record(progress, use->second)) {
      action = answer_used_reference(progress, use->second);
    } else {
      searched_indexes.push_back(index);
      queries.push_back({progress.instruction.get(), first_use.has_value()});
    }
  }

  auto searched_index = searched_indexes.begin();
  for (const PaymentSearch::Match& match : search_.find_matches(queries)) {
    const size_t index = *searched_index++;
    const TransactionProgress& progress = *transactions[index];
    const EntryId searched_id = search_.get_searched_id();
    if (const std::optional<Receipt>& first_use = first_uses[index]; !first_use) {
      steps[index] = {decide_unused_reference(progress, searched_id, match.duplicate_of),
                      !match.duplicate_of || match.is_late_original};
    } else {
      // The AM05 for other content has a receipt, so that transaction is sent even if an entry has its keys.
      const ResolvedReference& use = uses.at(first_use->get_index());
      steps[index].action = match.is_recorded && use.has_transaction(progress.instruction->get_transaction())
                                ? StepAction(answer_used_reference(progress, use))
                                : create_searched_condition(progress, searched_id, first_use->get_index());
    }
  }
  if (get_recovery_salt(client_) != recovery_salt_)
    throw_error(ErrorCode::unavailable, "a disaster recovery has interrupted the search for originals");
  return steps;
}

uint64_t get_recovery_salt(const Client& client) {
  return get_last_recovery_salt(*client.get_context().get_configurations());
}

InstructionAnswer create_expired_answer() {
  return {
      .is_expired = true, .reason_code = "DT01", .reason = "created_at is older than the duplicate window"};
}

InstructionAnswer create_other_content_answer(const Receipt& original) {
  return {.reason_code = "AM05",
          .reason = fmt::format("the reference is that of transaction {}, which has other content",
                                format_transaction_id(original.get_leaf().id))};
}

}  // namespace lemark
