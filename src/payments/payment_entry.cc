#include "payments/payment_entry.h"

#include <numeric>

#include "api/reference.h"
#include "ledger/payment_hold.h"
#include "payload/payload_check.h"
#include "payments/blocking_calls.h"

namespace lemark {

PaymentEntry::PaymentEntry(const SignedTransfer& transfer)
    : receipt(transfer.receipt), alias(parse_alias_entry(transfer)) {
  const TransferBody body = receipt.get_transfer();
  if (is_marker(body.fields.operation, body.fields.reference)) {
    if (body.result.outcome == Outcome::duplicate) return;
    for (const MarkerRecord& record : decode_marker_records(transfer.payload))
      marker_records.push_back(describe_marker_record(record, receipt.get_leaf().id));
    return;
  }
  std::optional<PaymentTransaction> transaction = parse_payment_transaction(transfer);
  const bool is_rejected = body.result.outcome != Outcome::settled && body.result.outcome != Outcome::queued;
  const bool is_hold = !parse_held_reference(body.fields.reference).empty();
  const bool is_import = !is_hold && body.fields.reference.starts_with(import_completion_reference);
  if (!transaction && !alias && (body.result.outcome != Outcome::duplicate || is_import) &&
      is_payment_message(transfer.payload)) {
    const std::string reference = normalize_reference(body.fields.reference);
    unreadable_payment = RecordedPayment{.transaction = {.reference = reference},
                                         .ledger_reference = reference,
                                         .id = receipt.get_leaf().id,
                                         .original_index = get_original_index(receipt),
                                         .is_rejected = is_rejected,
                                         .is_unreadable = true,
                                         .payload_transactions = list_payload_transactions(transfer)};
  }
  // The refusal of a held reference names no original, and says nothing about the payment.
  if (!transaction || (!is_hold && body.result.outcome == Outcome::duplicate && body.result.detail == 0))
    return;
  const std::optional<PaymentIdentity> identity =
      transfer.condition ? transfer.condition->identity : std::nullopt;
  transaction->is_flagged = identity && identity->is_flagged;
  payment =
      RecordedPayment{.transaction = std::move(*transaction),
                      .ledger_reference = normalize_reference(body.fields.reference),
                      .id = receipt.get_leaf().id,
                      .created_at = body.fields.created_at,
                      .message_digest = identity ? identity->message_digest : 0,
                      .original_index = get_original_index(receipt),
                      .is_hold = is_hold,
                      .is_rejected = is_rejected,
                      .follows_confirmation =
                          is_hold && identity && transfer.condition->deadline == confirmed_refusal_deadline,
                      .is_identified = identity && !identity->is_ambiguous && !is_hold};
}

LogIndex get_original_index(const Receipt& receipt) {
  const ExecutionResult result = receipt.get_transfer().result;
  return result.outcome == Outcome::duplicate ? result.detail : 0;
}

void PaymentEntryReader::read_entries(const std::set<LogIndex>& indexes,
                                      const std::function<void(const PaymentEntry&)>& handle_entry) {
  std::vector<LogIndex> uncached_indexes;
  for (const LogIndex index : indexes) {
    const auto entry = entries_.find(index);
    entry == entries_.end() ? uncached_indexes.push_back(index) : handle_entry(entry->second);
  }
  read_signed_transfers(client_, uncached_indexes,
                        [&](const SignedTransfer& transfer) { handle_entry(cache_entry(transfer)); });
}

std::vector<std::vector<PaymentEntry>> PaymentEntryReader::read_holds(
    const std::vector<std::string_view>& references) {
  std::vector<std::vector<PaymentEntry>> holds(references.size());
  std::vector<size_t> offsets(references.size());  // Of the references that may have a further hold.
  std::iota(offsets.begin(), offsets.end(), 0);
  for (size_t number = 0; !offsets.empty(); ++number) {
    std::vector<std::string> hold_references;
    for (const size_t offset : offsets)
      hold_references.push_back(format_hold_reference(references[offset], number));
    const std::vector<std::optional<Receipt>> receipts = find_first_uses(client_, hold_references);
    std::map<LogIndex, size_t> offsets_by_index;
    std::set<LogIndex> indexes;
    for (size_t position = 0; position < offsets.size(); ++position) {
      if (const std::optional<Receipt>& receipt = receipts[position])
        offsets_by_index[*indexes.insert(receipt->get_index()).first] = offsets[position];
    }
    offsets.clear();
    read_entries(indexes, [&](const PaymentEntry& entry) {
      holds[offsets.emplace_back(offsets_by_index.at(entry.receipt.get_index()))].push_back(entry);
    });
  }
  return holds;
}

const PaymentEntry& PaymentEntryReader::cache_entry(const SignedTransfer& transfer) {
  // It holds the originals and the duplicates of two rounds.
  constexpr size_t max_entry_count = 16'384;
  if (entries_.size() == max_entry_count) {
    entries_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  const auto [entry, is_new] = entries_.try_emplace(transfer.receipt.get_index(), transfer);
  if (is_new) insertion_order_.push_back(entry->first);
  return entry->second;
}

}  // namespace lemark
