#pragma once

// Compares a request with the original, which is an earlier use of its reference.

#include "client/types.h"
#include "common/clock.h"

namespace lemark {

// In these, `transfer` is a TransferRequest or a Transfer.
bool moves_same_money(const auto& transfer, const TransferFields& original) {
  return transfer.operation == original.operation && transfer.debtor_account == original.debtor_account &&
         transfer.creditor_account == original.creditor_account &&
         transfer.amount_minor == original.amount_minor && transfer.currency == original.currency;
}

bool has_same_payload(const auto& transfer, const TransferFields& original) {
  const ByteView payload(reinterpret_cast<const uint8_t*>(transfer.payload.data()), transfer.payload.size());
  return original.payload_digest == compute_sha256({payload});
}

bool has_same_content(const auto& transfer, const TransferFields& original) {
  return moves_same_money(transfer, original) && has_same_payload(transfer, original);
}

// Whether the ledger would answer `transfer` of `member` with `receipt`.
inline bool is_replay_receipt(const Receipt& receipt, std::string_view member, const Transfer& transfer) {
  const TransferBody original = receipt.get_transfer();
  const TransferFields& fields = original.fields;
  return original.result.outcome != Outcome::duplicate && fields.member == member &&
         fields.reference == transfer.reference && fields.created_at == transfer.created_at &&
         has_same_content(transfer, fields);
}

inline Error create_other_content_error(const Receipt& original) {
  return {
      ErrorCode::invalid_argument,
      fmt::format("reference '{}' belongs to transaction {}, with other content",
                  original.get_transfer().fields.reference, format_transaction_id(original.get_leaf().id))};
}

constexpr std::string_view reused_reference_text = "was already used before the duplicate window";

// True if an entry from before the duplicate window has used the refused transfer's reference for good.
inline bool is_reused_reference_error(const Error& error) {
  return error.get_code() == ErrorCode::invalid_argument &&
         std::string_view(error.what()).find(reused_reference_text) != std::string_view::npos;
}

}  // namespace lemark
