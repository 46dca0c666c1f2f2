#include "tools/payments/instruction_binder.h"

#include "tools/payments/blocking_calls.h"

namespace lemark {
namespace {

constexpr int max_match_count = 100;

}  // namespace

InstructionBinder::InstructionBinder(Client& client, SentMessages& sent_messages, SentMessages& records,
                                     LogIndex first_searched_index)
    : client_(client),
      sent_messages_(sent_messages),
      records_(records),
      connection_(records.acquire_connection()),
      recovery_guard_(client, records, *connection_),
      log_(client, records, *connection_, recovery_guard_),
      search_(client, records, *connection_, log_, recovery_guard_, first_searched_index),
      matcher_(records, *connection_, log_) {}

void InstructionBinder::add_instructions(std::span<const PaymentInstruction> instructions) {
  recovery_guard_.adopt_recovery();
  search_.import_originals(instructions);
  connection_->run_transaction("BEGIN", [&] {
    for (const PaymentInstruction& instruction : instructions) {
      const ResendFlag flag = instruction.identifiers.resend_flag;
      const bool may_be_new = flag == ResendFlag::none || (flag == ResendFlag::possible_duplicate &&
                                                           search_.is_complete(instruction.transfer));
      matcher_.stage_transaction(instruction, compute_transaction_keys(instruction.transfer), may_be_new);
    }
  });
}

void InstructionBinder::bind_instructions() {
  using Selection = MessageMatcher::MessageSelection;
  // Any other message has a new record, whose publication fails if the ledger has a marker.
  matcher_.visit_messages(Selection::possible_resends, std::bind_front(&MessageLog::import_markers, &log_));
  // A marker of another MsgId can have bound two transactions of one message to the same original.
  if (matcher_.has_repeated_identifiers()) search_.import_new_markers(0);
  bool has_read_new_markers = false;
  bool has_read_earlier_resends = false;
  for (int match_count = 0; match_count < max_match_count; ++match_count) {
    const int64_t discard_count = log_.read_discard_count();
    matcher_.bind_transactions();
    if (!publish_records()) return;
    if (log_.read_discard_count() != discard_count) {
      has_read_new_markers = has_read_earlier_resends = false;
      matcher_.reset_verification();
      continue;
    }
    // Of two hosts that record one flagged payment under two MsgIds, the later one sees both markers here.
    if (matcher_.has_flagged_origin() && !std::exchange(has_read_new_markers, true)) {
      search_.import_new_markers(0);
    } else if (!std::exchange(has_read_earlier_resends, true) && import_earlier_resends()) {
      continue;
    } else if (matcher_.include_adopted_payments()) {
      matcher_.reset_verification();
    } else if (matcher_.has_unverified_match()) {
      matcher_.verify_matches(std::bind_front(&InstructionBinder::check_attempts, this));
    } else if (!replace_unused_references()) {
      return recovery_guard_.check_recovery();
    }
  }
  throw_error(ErrorCode::unavailable, "other senders keep changing the records of the file's messages");
}

bool InstructionBinder::import_earlier_resends() {
  const bool has_revocable_origin = matcher_.has_revocable_origin();
  if (has_revocable_origin) search_.import_new_markers(recovery_guard_.read_unrevoked_index());
  // Only the marker of a payment tells whether its message was flagged.
  MessageMatcher::Payments payments = matcher_.list_earlier_resends(has_revocable_origin);
  if (payments.references.empty()) return false;
  log_.import_markers({payments.message_keys.begin(), payments.message_keys.end()});
  payments = matcher_.list_earlier_resends(has_revocable_origin);
  if (payments.references.empty()) return false;
  matcher_.include_earlier_resends(
      search_.import_entries({payments.references.begin(), payments.references.end()}));
  return true;
}

std::vector<bool> InstructionBinder::check_attempts(const std::vector<MessageMatcher::Attempt>& attempts) {
  std::vector<std::string> references;
  std::ranges::transform(attempts, std::back_inserter(references), &MessageMatcher::Attempt::reference);
  references = search_.import_entries(std::move(references));
  const std::set<std::string> unused_references(references.begin(), references.end());
  std::vector<bool> can_settle(attempts.size());
  std::vector<size_t> indexes;
  for (size_t index = 0; index < attempts.size(); ++index) {
    if (attempts[index].created_at != 0 && unused_references.contains(attempts[index].reference))
      indexes.push_back(index);
  }
  auto answered_index = indexes.begin();
  run_calls<TransferAnswer>(
      indexes.size(),
      [&](size_t offset, Callback<TransferAnswer> callback) {
        const auto& [reference, created_at] = attempts[indexes[offset]];
        client_.get_status_async({.key = ReferenceKey{client_.get_name(), reference, created_at}},
                                 std::move(callback));
      },
      [&](const TransferAnswer& answer) {
        can_settle[*answered_index++] = answer.status != TransferStatus::expired;
      });
  return can_settle;
}

bool InstructionBinder::publish_records() {
  using Selection = MessageMatcher::MessageSelection;
  try {
    // A marker must not name a reference whose own record can still be discarded.
    for (const Selection selection : {Selection::of_originals, Selection::of_file})
      matcher_.visit_messages(selection, std::bind_front(&MessageLog::publish_records, &log_));
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::permission_denied) throw;
    // A transaction with an entry of its own is answered from that entry, whatever its binding.
    matcher_.visit_references([&](const std::vector<std::string>& references) {
      for (const TransferAnswer& answer : look_up_references(client_, references)) {
        if (!answer.receipt) throw Error(error);
      }
    });
    return false;
  }
}

bool InstructionBinder::replace_unused_references() {
  bool has_replacement = false;
  matcher_.visit_replacements([&](const std::vector<PaymentRecord>& replacements) {
    std::vector<std::string> references;
    std::ranges::transform(replacements, std::back_inserter(references), &PaymentRecord::reference);
    const std::vector<TransferAnswer> answers = look_up_references(client_, references);
    std::set<int64_t> message_keys;
    records_.write_records(*connection_, [&] {
      recovery_guard_.check_recovery();
      for (size_t index = 0; index < replacements.size(); ++index) {
        if (answers[index].receipt) continue;
        for (const int64_t key : log_.add_replacement(replacements[index])) message_keys.insert(key);
        has_replacement = true;
      }
    });
    log_.publish_records({message_keys.begin(), message_keys.end()});
  });
  return has_replacement;
}

void InstructionBinder::assign_binding(size_t index, PaymentInstruction& instruction) {
  const std::string& reference = instruction.transfer.reference;
  instruction.binding = instruction.identifiers.message_name.empty()
                            ? sent_messages_.find_binding(reference).value_or(Binding{reference})
                            : matcher_.read_binding(index);
}

std::unique_ptr<InstructionBinder> create_binder(Client& client, SentMessages& sent_messages,
                                                 LogIndex first_searched_index,
                                                 const std::function<void(InstructionBinder&)>& bind_file) {
  for (SentMessages* records = &sent_messages;;) {
    const int64_t recovery_salt = get_recovery_salt(client);
    try {
      auto binder =
          std::make_unique<InstructionBinder>(client, sent_messages, *records, first_searched_index);
      bind_file(*binder);
      if (get_recovery_salt(client) == recovery_salt) return binder;
    } catch (const Error& error) {
      if (get_recovery_salt(client) == recovery_salt) records = &records->open_fallback(error);
    }
  }
}

}  // namespace lemark
