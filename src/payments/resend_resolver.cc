#include "payments/resend_resolver.h"

#include "api/lost_entries.h"
#include "client/original_transfer.h"
#include "ledger/payment_hold.h"
#include "payments/blocking_calls.h"
#include "payments/resolved_reference.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

using StepAction = decltype(TransactionStep::action);

TransactionSend create_searched_send(const TransactionProgress& progress, EntryId searched_id,
                                     std::optional<LogIndex> duplicate_of) {
  TransactionSend send{progress.instruction->transfer.condition};
  send.condition.searched_id = searched_id;
  send.condition.duplicate_of = duplicate_of;
  return send;
}

bool is_unchanged_payment(const TransactionProgress& progress, const Receipt& first_use) {
  return get_original_index(first_use) == 0 &&
         has_same_content(progress.instruction->transfer, first_use.get_transfer().fields);
}

std::string describe_original(const RecordedPayment* original) {
  if (original == nullptr)
    return "it may repeat a payment that release 1.2.0 has recorded, whose unchanged message pays once";
  return fmt::format("it may repeat transaction {}, with the reference {}",
                     format_transaction_id(original->id), original->transaction.reference);
}

std::string describe_other_matches(std::span<const std::string> references) {
  if (references.empty()) return "";
  return fmt::format(", or one of the payments {}{}",
                     fmt::join(references.first(std::min(references.size(), max_named_match_count)), ", "),
                     references.size() > max_named_match_count ? " and earlier ones like them" : "");
}

InstructionAnswer answer_used_reference(const TransactionProgress& progress, const ResolvedReference& use) {
  if (!use.has_transaction(progress.instruction->get_transaction()))
    return progress.duplicate_entry.value_or(create_other_content_answer(use.first_entry.receipt));
  if (const std::optional<Receipt> payment = use.find_payment())
    return progress.create_answer(*payment, true);
  return {
      .reason_code = "AM05",
      .reason = describe_original(use.original && use.original->payment ? &*use.original->payment : nullptr)};
}

// An answer requires an entry with the transaction's keys, which stops its resends under other references.
bool may_need_record(const TransactionProgress& progress, const ResolvedReference& use) {
  const std::optional<RecordedPayment>& payment = use.first_entry.payment;
  return !progress.duplicate_entry && !progress.denial &&
         !(payment && TransactionKeys::tie_fields(payment->transaction.keys) ==
                          TransactionKeys::tie_fields(progress.instruction->keys));
}

// Returns nothing if the transaction can pay.
std::optional<InstructionAnswer> find_held_answer(const TransactionProgress& progress,
                                                  const PaymentSearch::Match& match) {
  const PaymentInstruction& instruction = *progress.instruction;
  if (match.duplicate_of) {
    const std::string& reference =
        match.follows_refusal ? match.original->transaction.reference : instruction.transfer.reference;
    return InstructionAnswer{
        .reason_code = "AM05",
        .reason = fmt::format(
            "{}{}. If it is a separate payment, send it again {} --confirm-new {} (gateway: confirm_new)",
            describe_original(match.original), describe_other_matches(match.other_references),
            match.follows_refusal ? "and add" : "with", reference)};
  }
  if (instruction.identifiers.resend_flag == ResendFlag::duplicate)
    return InstructionAnswer{.reason_code = "AG09", .reason = "CpyDplct is DUPL, but no original was found"};
  if (instruction.has_early_expiry) {
    return InstructionAnswer{
        .reason_code = "DT01",
        .reason = "XpryDtTm precedes the end of the duplicate window, so the ledger cannot enforce it"};
  }
  return progress.has_expired ? std::optional(create_expired_answer()) : std::nullopt;
}

StepAction decide_unused_reference(const TransactionProgress& progress, const PaymentSearch::Match& match) {
  // A status query can have answered `expired` before the ledger saw the transaction, and that is final.
  const bool is_replay = match.is_replay && !progress.has_expired;
  const auto answer = is_replay ? std::nullopt : find_held_answer(progress, match);
  if (answer && match.is_recorded) return *answer;
  if (progress.denial) return *progress.denial;
  TransactionSend send = create_searched_send(progress, match.searched_id, match.duplicate_of);
  if (!answer) return send;
  send.hold_reference = format_hold_reference(progress.instruction->transfer.reference, match.hold_count);
  send.held_answer = *answer;
  if (match.follows_refusal) send.condition.deadline = confirmed_refusal_deadline;
  return send;
}

}  // namespace

InstructionAnswer TransactionProgress::create_answer(const Receipt& receipt, bool is_replay) const {
  for (const auto& attempt : attempts) is_replay = is_replay && attempt->resolve_replay(receipt.get_leaf());
  return {.receipt = receipt, .is_replay = is_replay};
}

ResendResolver::ResendResolver(Client& client, ConfirmedReferences confirmed_references)
    : client_(client),
      recovery_salt_(get_recovery_salt(client)),
      reader_(client),
      confirmed_references_(confirmed_references),
      search_(reader_, std::move(confirmed_references)),
      lost_payments_(client) {}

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
    const std::vector<const TransactionProgress*>& transactions) try {
  return decide_steps_together(transactions);
} catch (const Error& error) {
  if (!is_lost_entries_error(error)) throw;
  if (transactions.size() == 1) return {TransactionStep{create_lost_entry_answer(error)}};
  const auto middle = transactions.begin() + std::ssize(transactions) / 2;
  std::vector<TransactionStep> steps = decide_steps({transactions.begin(), middle});
  std::ranges::move(decide_steps({middle, transactions.end()}), std::back_inserter(steps));
  return steps;
}

std::vector<TransactionStep> ResendResolver::decide_steps_together(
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
      action = TransactionSend{progress.instruction->transfer.condition};
    } else if (!first_use && progress.held_answer) {
      action = *progress.held_answer;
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
    if (const std::optional<Receipt>& first_use = first_uses[index]; !first_use) {
      const bool is_decided =
          match.duplicate_of || confirmed_references_.contains(progress.instruction->transfer.reference);
      const auto refusal = is_decided ? std::nullopt : lost_payments_.find_refusal(*progress.instruction);
      steps[index] = {refusal ? *refusal : decide_unused_reference(progress, match),
                      !match.duplicate_of || match.is_late_original};
    } else {
      // The AM05 for other content has a receipt, so that transaction is sent even if an entry has its keys.
      const ResolvedReference& use = uses.at(first_use->get_index());
      steps[index].action = match.is_recorded && use.has_transaction(progress.instruction->get_transaction())
                                ? StepAction(answer_used_reference(progress, use))
                                : create_searched_send(progress, match.searched_id, first_use->get_index());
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
