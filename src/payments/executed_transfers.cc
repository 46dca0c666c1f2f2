#include "payments/executed_transfers.h"

#include "api/reference.h"
#include "client/original_transfer.h"
#include "common/text.h"
#include "payments/blocking_calls.h"

namespace lemark {
namespace {

Error create_lookup_error(std::string_view reference, const Error& cause) {
  return {ErrorCode::unavailable,
          fmt::format("cannot look up the reference {}: {}", reference, cause.what())};
}

}  // namespace

ExecutedTransfers::Original& ExecutedTransfers::find_original(const TransferRequest& transfer) {
  if (original_.reference == transfer.reference && original_.created_at == transfer.created_at)
    return original_;
  const std::string reference = normalize_reference(transfer.reference);
  std::optional<Receipt> receipt;
  if (!reference.empty() && reference.size() <= max_reference_bytes && is_printable_ascii(reference)) {
    const ReferenceKey key{client_.get_name(), transfer.reference, transfer.created_at};
    try {
      receipt = client_.get_status({.key = key, .include_receipt = true}).receipt;
    } catch (const Error& error) {
      throw create_lookup_error(reference, error);
    }
  }
  // With another created_at, the reference can be that of a new payment.
  if (receipt && !is_uuid(reference) && receipt->get_transfer().fields.created_at != transfer.created_at)
    receipt.reset();
  return original_ = {transfer.reference, transfer.created_at, std::move(receipt)};
}

// A payment that has waited in the queue got its creditor with its opening event.
LogIndex ExecutedTransfers::find_first_index(const Receipt& receipt) {
  if (receipt.get_range().configuration->rules_version < queue_rules_version) return receipt.get_index();
  const std::string reference(receipt.get_transfer().fields.reference);
  try {
    const std::optional<Receipt> first_use = find_first_uses(client_, {reference}).front();
    return (first_use && is_opening_event(first_use->get_leaf()) ? *first_use : receipt).get_index();
  } catch (const Error& error) {
    throw create_lookup_error(reference, error);
  }
}

std::shared_ptr<const Configuration> ExecutedTransfers::find_former_configuration(
    std::string_view institution_bic, const TransferRequest& transfer) {
  if (!bic_changes_->may_precede_change(client_.get_context().get_configurations(), institution_bic,
                                        transfer.created_at))
    return nullptr;
  Original& original = find_original(transfer);
  if (!original.receipt) return nullptr;
  if (!original.first_index) original.first_index = find_first_index(*original.receipt);
  if (auto history = client_.get_context().get_configurations(); history != history_) {
    configurations_.emplace(*history);
    history_ = std::move(history);
  }
  return {history_, configurations_.value().find_configuration(*original.first_index,
                                                               *original.receipt->get_range().configuration)};
}

bool ExecutedTransfers::has_executed(const PaymentInstruction& instruction) {
  const std::optional<Receipt>& receipt = find_original(instruction.transfer).receipt;
  if (!receipt) return false;
  const TransferFields fields = receipt->get_transfer().fields;
  // The resend of an ISO 20022 transaction has another header, and a used reference never pays it.
  return instruction.is_iso20022() ? moves_same_money(instruction.transfer, fields)
                                   : has_same_content(instruction.transfer, fields);
}

}  // namespace lemark
