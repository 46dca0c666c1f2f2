#include "tools/payments/payment_entry.h"

#include "api/reference.h"
#include "tools/payments/blocking_calls.h"

namespace lemark {

PaymentEntry::PaymentEntry(const SignedTransfer& transfer)
    : receipt(transfer.receipt), alias(parse_alias_entry(transfer)) {
  const TransferBody body = receipt.get_transfer();
  const Timestamp ledger_time = receipt.get_leaf().ledger_time;
  if (is_marker(body.fields.operation, body.fields.reference)) {
    if (body.result.outcome == Outcome::duplicate) return;
    for (const MarkerRecord& record : decode_marker_records(transfer.payload))
      marker_records.push_back(describe_marker_record(record, receipt.get_index(), ledger_time));
    return;
  }
  std::optional<PaymentTransaction> transaction = parse_payment_transaction(transfer);
  if (!transaction) return;
  const std::optional<PaymentIdentity> identity =
      transfer.condition ? transfer.condition->identity : std::nullopt;
  transaction->is_flagged = identity && identity->is_flagged;
  transaction->created_at = std::max(body.fields.created_at, ledger_time);
  payment = RecordedPayment{.transaction = std::move(*transaction),
                            .ledger_reference = normalize_reference(body.fields.reference),
                            .index = receipt.get_index(),
                            .original_index = get_original_index(receipt),
                            .is_rejected = body.result.outcome != Outcome::settled,
                            .is_identified = identity && !identity->is_ambiguous};
}

LogIndex get_original_index(const Receipt& receipt) {
  const ExecutionResult result = receipt.get_transfer().result;
  return result.outcome == Outcome::duplicate ? result.detail : 0;
}

std::map<LogIndex, PaymentEntry> read_payment_entries(Client& client, const std::set<LogIndex>& indexes) {
  std::map<LogIndex, PaymentEntry> entries;
  read_signed_transfers(client, {indexes.begin(), indexes.end()}, [&](const SignedTransfer& transfer) {
    entries.emplace(transfer.receipt.get_index(), transfer);
  });
  return entries;
}

}  // namespace lemark
